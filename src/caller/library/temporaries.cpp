// A temporary is a transient array with a private handle, which its step's closure ends.
#include "caller/library/arrays.hpp"
#include "caller/library/crew.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/library/transient_arrays.hpp"
#include "tarn/temporary.hpp"

namespace tarn::detail {

AnyArray temporary(ElementType type, const AnyDomain& domain) {
  constexpr const char* kWhat = "tarn::temporary";
  loops::Program& program = library::program(kWhat);
  const library::Crew::StepLock turn;
  if (library::open_step() == nullptr)
    throw Error(
        "a temporary array lives only in a step. Call tarn::temporary within tarn::step, or use "
        "tarn::create");
  const auto map = program.connection->map();
  return library::handle_for(*program.arrays.add_private(
      {.id = library::new_transient_id(),
       .name = workspace::kNameOfTemporaries,
       .type = type,
       .layout =
           library::checked(kWhat, layout::plan(domain, map->share_count(), map->groups_per_share,
                                                program.arrays.layouts()))}));
}

}  // namespace tarn::detail
