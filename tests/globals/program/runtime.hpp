// The least runtime that can carry globals: a caller saves captures to files, and a worker applies
// them and runs a body after each.
#pragma once

#include <span>
#include <string>

namespace runtime {

struct Scenario {
  const char* name;
  void (*caller)();
  std::string (*body)();
};

void mark_load();

// Saves a capture, as it is after workers have refused this many for their tables.
void launch_after(int refusals);
inline void launch() { launch_after(0); }

// `PROGRAM caller NAME FOLDER` prints each capture's size, or "same" if it equals the last.
// `PROGRAM worker NAME FOLDER` prints each body's result, or why there is none.
int run(char** arguments, std::span<const Scenario> scenarios);

}  // namespace runtime
