// A temporary is a transient array with a private handle, which its step's closure ends.
#include "caller/library/crew.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/library/transient_arrays.hpp"
#include "tarn/temporary.hpp"

namespace tarn::detail {

AnyArray temporary(ElementType type, const AnyDomain& domain) {
  library::program("tarn::temporary");
  const library::Crew::StepLock turn;
  if (library::open_step() == nullptr)
    throw Error(
        "a temporary array lives only in a step. Call tarn::temporary within tarn::step, or use "
        "tarn::create");
  // As in create(). An earlier step's save could take a snapshot on its own thread, which would
  // lack this handle and yet pass for one that has all.
  library::finish_saves();
  return library::add_transient(workspace::kNameOfTemporaries, type, domain);
}

}  // namespace tarn::detail
