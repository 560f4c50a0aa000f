"""A failed serial loop leaves its changes to variables if it ran in the program: if its body uses a file, or an earlier run needed the program.

Its error says so. journal/serial-loops-on-a-worker.md says why they are not undone.
"""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <ctime>
long days = 0;
template <class Day>
void count(Index bad, Day day) {
  days = 0;
  try {
    tarn::forall(Domain{10}, [=](Index k) {
      ++days;
      day();
      if (k == bad) throw std::runtime_error("a missing value");
    });
  } catch (const tarn::Error&) { std::printf("%ld ", days); }
}
std::FILE* notes = nullptr;
void test(const std::string&) {
  notes = std::tmpfile();
  count(7, [] { return std::fprintf(notes, "."); });
  for (const Index bad : {-1, 7})
    count(bad, [] { const std::time_t time = 0; return std::gmtime(&time)->tm_mday; });
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "0 0 ", account(done))
