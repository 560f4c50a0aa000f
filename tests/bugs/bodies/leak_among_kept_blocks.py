"""A body may leak much while it fills a global map, whose nodes are of the same size."""

from _serial import holds

holds(
    r"""
#include <cstdlib>
#include <map>

std::map<Index, Index> found;

void test() {
  tarn::forall(Domain(1), [](Index) {
    for (Index k = 0; k < 400000; ++k) {
      [[maybe_unused]] void* volatile leaked = std::malloc(48);
      if (k % 50 == 0) found[k] = 1;
    }
  });
  const auto total = [](Index) {
    Index sum = 0;
    for (const auto& [key, one] : found) sum += one;
    return sum;
  };
  compare("in main", total(0), 8000);
  compare("in a later loop", tarn::reduce(Domain(1), tarn::sum, total), 8000);
}
""",
    may_be_serial=True,
)
