"""Under TARN_DEBUG, a failed loop leaves containers, initialisers and thread_local variables as they were."""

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
alignas(8) int pair[2];

struct Table {
  Table() { ++made; }
  ~Table() { compare("tables destroyed", made--, 1); }
  std::vector<int> values = std::vector<int>(100, 7);
};

void run(Index failing) {
  tarn::forall(Domain(50), [=](Index k) {
    static const Table table;
    counts[0] += table.values[k];
    pair[1] += 200;  // With its neighbour, it comes to look like an address.
    counts.push_back(1);
    names.erase(k - 1);
    names[k] = std::string(100, 'b');
    ++visits;
    if (k == failing) throw std::runtime_error("no data");
  });
}

void test() {
  fails("the loop", "no data", [] { run(40); });
  const std::vector<std::string> reused(200, std::string(100, 'c'));
  compare("counts", counts == std::vector<int>(4), true);
  compare("names", names.size() == 1 && names.at(-1) == std::string(100, 'a'), true);
  compare("visits", visits + pair[1], 0);
  compare("tables", made, 0);
  run(-1);
  compare("counts, once saved", counts[0] + counts.size(), 350 + 54);
  compare("visits, once saved", visits, 50);
}
""",
    env={"TARN_DEBUG": "1"},
)
