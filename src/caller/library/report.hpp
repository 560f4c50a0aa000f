// What TARN_REPORT=1 prints when a program ends, and `tarn status` shows while it runs.
#pragma once

#include <string>

#include "node/worker_protocol.hpp"
#include "worker/outcome.hpp"

namespace tarn::library {

// Any thread may call these. `loop` is a verb and a source line.
// Loops that have run `together` share that time.
void note_loop(const std::string& loop, Duration taken, const worker::Outcome& outcome,
               std::size_t together, std::uint64_t setbacks);
// Unless it is empty, it names this thread's loops in place of their own source lines.
std::string_view& users_line();
// `loop` is empty between loops.
node::Activity describe_activity(const std::string& loop);
// TARN_REPORT: 1 asks for the totals at exit, and 2 also for a line as each loop ends.
int report_level();
void print_report();

}  // namespace tarn::library
