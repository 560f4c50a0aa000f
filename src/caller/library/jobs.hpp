// Leaves what shows a restore which steps and arrays are one job's: see blocks::Receipts. Any
// thread may call these.
#pragma once

#include "caller/library/records.hpp"
#include "store/client/steps.hpp"

namespace tarn::library {

// The program is about to take or skip this step. Only the first counts.
void begin_job(const std::string& step);
bool is_in_job();

// These do nothing until then.
void leave_badge(const store::Placed& array);
// Call this before the program changes the array outside a named step, or gives it this name.
void leave_trace(const Record& array, const std::string& name);

}  // namespace tarn::library
