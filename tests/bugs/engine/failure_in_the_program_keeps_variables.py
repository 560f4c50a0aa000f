"""A serial loop that fails in the program keeps its changes to variables, so what it throws is no `tarn::Error`.

It runs there if its body uses a file, or an earlier run needed the program.
"""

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
  } catch (const tarn::Error&) { std::printf("Error %ld ", days); }
  catch (const tarn::VariablesChanged&) { std::printf("changed %ld ", days); }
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
verdict(done.stdout == "changed 8 changed 8 ", account(done))
