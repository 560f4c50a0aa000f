"""A serial loop that fails writes no array, and leaves variables and the heap as they were.

Under TARN_DEBUG, it leaves them as a plain loop does.
"""

from _serial import holds

holds(
    r"""
#include <cstdlib>
#include <map>
#include <stdexcept>

std::vector<int> counts(4);
std::map<Index, std::string> names{{-1, std::string(100, 'a')}};
thread_local int visits = 0;
int made = 0;
volatile Index scratch;

struct Table {
  Table() { ++made; }
  ~Table() { compare("tables destroyed", made--, 1); }
  std::vector<int> values = std::vector<int>(100, 7);
};

void run(tarn::Array<long, 1> a, Index failing) {
  tarn::forall(Domain(50), [=](Index k) {
    static const Table table;
    counts[0] += table.values[k];
    counts.push_back(1);
    names.erase(k - 1);
    names[k] = std::string(100, 'b');
    a(k) = ++visits;
    if (k == failing) throw std::runtime_error("no data");
  });
}

void test() {
  const auto a = fresh<long>("a", Domain(30000).distributed(tarn::Distribution::block, {1000}));
  fails("the loop", "no data", [=] { run(a, 40); });
  const int kept = std::getenv("TARN_DEBUG") ? 41 : 0;
  compare("counts", counts[0] + counts.size(), 8 * kept + 4);
  compare("names", names.size() == 1 && names.at(kept - 1) == std::string(100, kept ? 'b' : 'a'), true);
  compare("visits", visits, kept);
  compare("tables", made, kept > 0);
  fails("a loop with scratch space", "index (25000)", [=] {
    tarn::forall(a.domain(), [=](Index k) {
      scratch = k;
      a(k) = k < 25000 ? scratch : throw std::runtime_error("no data");
    });
  });
  compare("scratch", scratch, kept ? 25000 : 0);
  compare("the array", a.get(), [](Index) { return 0; });
  compare("a later loop", tarn::reduce(Domain(3), tarn::min, [](Index) { return counts[0] + visits; }), 8 * kept);
  run(a, -1);
  compare("counts, after another", counts[0] + counts.size(), 8 * (kept + 50) + 4);
  compare("the array, after another", a.get(), [=](Index k) { return k < 50 ? kept + 1 + k : 0; });
  if (!std::getenv("TARN_DEBUG")) compare("debugged", std::system("TARN_DEBUG=1 ./subject"), 0);
}
""",
    may_be_serial=True,
)
