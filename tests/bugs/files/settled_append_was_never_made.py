"""After tarn::extend throws OutcomeUnknown, settle() says that it was applied, and yet the array has not grown.

Promise: after OutcomeUnknown the write takes effect "all of it or none", and `settle` says which (program/errors.md, guarantees.md).
Happens: an extension is several calls: large coordinates are stored and renamed, the new part is reserved, the step is saved, and the
length is set. An outage during an early one throws OutcomeUnknown with that call's ID. settle() truly says that this call was applied, so the
program takes its day for saved, and goes on. The day is lost. `append_files`, Python's `append` and `set_coordinate` share the code.
Expected: settle() is true only if the array has grown. An early call's doubt is a plain Error, as labels::make_array() makes it.
How often: for the programs that an outage of over 30 s catches at such a call: about one in six. The case has 24,
so about one run in fifty misses it.
Cause: caller/library/extend.cpp: Extension::write() reserves outside its `try`; files/labels/stored.cpp: replace() lets store() and publish() throw it.
"""

# Open bug: expected to fail.
import signal
import time

from _files import Lab
from rig import program, undecided, verdict

lab = Lab()
daily = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** arguments) {
  const std::string name = arguments[1];
  tarn::create<float>(name, tarn::Domain{0, 3}.growing());
  for (tarn::Index days = 0;; ++days) {
    try {
      tarn::extend<float, 2>(name, 1, [](const auto& longer, tarn::Index day) { longer(day, 0) = 1; });
      if (days == 0) std::puts("running"), std::fflush(stdout);
    } catch (const tarn::Error& error) {
      std::puts("failed"), std::fflush(stdout);
      std::getchar();  // The cluster is back.
      const auto* unknown = dynamic_cast<const tarn::OutcomeUnknown*>(&error);
      const bool is_saved = unknown != nullptr && tarn::settle(unknown->id());
      const bool has_grown = tarn::describe(name).extents[0] > days;
      std::puts(is_saved != has_grown ? (is_saved ? "lost" : "surprise") : unknown != nullptr ? "settled" : "error");
      return 0;
    }
  }
}""",
    "-O0",
)
programs = [lab.start(daily, f"feed{k}") for k in range(24)]
if any(each.stdout.readline() != "running\n" for each in programs):
    undecided("a program did not start")
time.sleep(1)
for node in 1, 2:
    lab.signal(node, signal.SIGSTOP)
for each in programs:
    each.stdout.readline()
for node in 1, 2:
    lab.signal(node, signal.SIGCONT)
time.sleep(5)
saw = [each.communicate("\n", timeout=60)[0].strip() for each in programs]
if "" in saw:
    undecided(f"{saw}")
verdict(
    not {"lost", "surprise"} & set(saw),
    f"of 24 appends that met an outage, {saw.count('lost')} were settled as applied and are absent: {sorted(saw)}",
)
