// What TARN_REPORT=1 prints when a program ends, and `tarn status` shows while it runs.
#pragma once

#include <string>

#include "worker/protocol.hpp"

namespace tarn::library {

// Any thread may call these. `loop` is a verb and a source line.
void note_loop(const std::string& loop, Duration taken, const worker::Outcome& outcome);
std::string describe_activity(const std::string& loop);
void print_report();

}  // namespace tarn::library
