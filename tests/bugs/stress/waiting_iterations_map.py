"""A body that maps 200 KB of scratch space, and makes one scattered read, runs within --memory."""

from _shared import must_fit

must_fit(
    r"""
#include <sys/mman.h>

bool is_right(bool control) {
  constexpr Index kTable = 4'000'000, kStations = 40'000, kDays = 25'000;
  const auto table = fresh<double>("table", Domain{kTable});
  tarn::forall(table.domain(), [=](Index k) { table(k) = 2; });
  return 3 * kStations == tarn::reduce(Domain{kStations}, tarn::sum, [=](Index k) {
    const double early = control ? +table(scramble(k) % kTable) : 0;
    auto* days = static_cast<double*>(mmap(nullptr, 8 * kDays, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0));
    days[1] = 1;
    days[0] = control ? early : +table(scramble(k) % kTable);
    const double total = days[0] + days[1];
    munmap(days, 8 * kDays);
    return total;
  });
}
""",
    "256M",
)
