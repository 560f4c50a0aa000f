"""What a body prints to std::cout ignores main's fill character and main's redirection of the stream.

Promise: docs/program/loops.md, "A body gets what it would in a plain loop on the calling thread, or its loop fails",
and its output "reaches your program"; docs/internals/ambient.md, "the format of `std::cout`" travels.
What happens: main sends std::cout to a log with rdbuf, and sets the fill to '0'. The body's line goes to the terminal,
as "day   7", and the log stays empty. (A format that a body sets is lost too, which ambient.md lists as a limit.)
Expected: "day 007" in the log, or an error.
How often: always.
Cause: worker/ambient/process.cpp, capture_process_state, takes only flags and precision; worker/diagnostics/output.cpp,
print, writes to the C stream.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <iomanip>
#include <iostream>
#include <sstream>

void test() {
  std::ostringstream log;
  struct Redirect {
    std::streambuf* before;
    ~Redirect() { std::cout.rdbuf(before); }
  } const redirect{std::cout.rdbuf(log.rdbuf())};
  std::cout << std::setfill('0');
  const auto report = [](Index k) { std::cout << "day " << std::setw(3) << k + 7 << std::endl; };
#ifdef CONTROL
  report(0);
#else
  tarn::forall(Domain(1), report);
#endif
  compare("the line is in the log", log.str().starts_with("day 007\n"), true);
}
"""
)
