// In a worker: finds what bodies have done to the state that was installed.
#pragma once

#include "process_state/ambient/ambient.hpp"

namespace tarn::process_state {

// Null unless bodies have used something that only the program itself can share among them. Quick.
const char* cause_to_run_in_program(const ambient::Settings& installed);

// For a loop whose body has written the static variable there.
Status needs_serial(const void* written);

struct Collected {
  ambient::Left left;
  Buffer statics;  // For globals::PendingWrites.
};
// Once a serial launch has ended. Empty if this worker ran none of it. It fails if that is not all
// that the bodies have left.
Result<std::optional<Collected>> collect(bool is_single_call);

}  // namespace tarn::process_state
