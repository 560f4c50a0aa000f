#include "process_state/globals/linear_algebra.hpp"

#include <xxhash.h>

#include "process_state/globals/protection.hpp"

// Null unless the program links OpenBLAS.
extern "C" {
[[gnu::weak]] char* openblas_get_corename();
[[gnu::weak]] int openblas_get_num_threads();
[[gnu::weak]] void openblas_set_num_threads(int threads);
}

namespace tarn::globals {
namespace {

std::vector<Object> libraries() {
  std::vector<Object> objects = program_objects();
  std::erase_if(objects,
                [](const Object& object) { return kind_of(object) != Kind::kLinearAlgebra; });
  return objects;
}

std::uint64_t own_version() {
  static const std::uint64_t kVersion = [] {
    const std::string_view core = openblas_get_corename != nullptr ? openblas_get_corename() : "";
    std::uint64_t version = XXH3_64bits(core.data(), core.size());
    for (const Object& library : libraries()) version += library.range().id;
    return version;
  }();
  return kVersion;
}

}  // namespace

LinearAlgebra LinearAlgebra::of_this_process() {
  const int threads = openblas_get_num_threads != nullptr ? openblas_get_num_threads() : 1;
  return {own_version(), static_cast<std::uint32_t>(threads)};
}

void LinearAlgebra::adopt() const {
  if (version == own_version()) {
    if (threads != of_this_process().threads) openblas_set_num_threads(static_cast<int>(threads));
    return;
  }
  for (const Object& library : libraries())
    disable(library,
            "which rounds otherwise on a node, as that has another build of it or another kind of "
            "processor. Install the same one everywhere, and set OPENBLAS_CORETYPE to a kind that "
            "all the machines can run");
}

}  // namespace tarn::globals
