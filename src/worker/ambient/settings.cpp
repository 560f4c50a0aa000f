#include "worker/ambient/settings.hpp"

#include <cerrno>
#include <cfenv>

namespace tarn::ambient {

// Traps stay behind, as the runtime's own arithmetic runs under these modes too.
Settings Settings::capture() {
  return {without_traps(current_modes()), std::fetestexcept(FE_ALL_EXCEPT), errno,
          capture_thread_locals(), capture_process_state()};
}

}  // namespace tarn::ambient
