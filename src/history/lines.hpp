// Records as TARN_REPORT=2 prints them. The keys are for scripts.
#pragma once

#include "history/records.hpp"

namespace tarn::history {

const char* key_of(Use use);
std::string lines_of(const Span& span, double unix_start);
std::string lines_of(const Setback& setback, double unix_start);

}  // namespace tarn::history
