"""mktime gives the plain loop's time in the hour that comes twice, which depends on the call before, in main or in a body."""

from _serial import holds

holds(
    r"""
#include <ctime>

long stamp(int month, int day, int hour, int is_summer = -1) {
  std::tm local{};
  local.tm_year = 100, local.tm_mon = month, local.tm_mday = day, local.tm_hour = hour, local.tm_min = 30, local.tm_isdst = is_summer;
  return std::mktime(&local);
}
long repeated() { return stamp(9, 29, 2); }
long in_a_body() { return tarn::collect(Domain(1), [](Index) { return repeated(); })[0]; }

void test() {
  constexpr long kInSummer = 972779400, kInWinter = kInSummer + 3600;
  const auto line = Domain(3000).distributed(tarn::Distribution::cyclic);
  compare("three readings of each station", tarn::collect(line, [](Index k) { return stamp(9, 29, 1 + k % 3); }),
          [](Index k) { return std::array{kInSummer - 3600, kInSummer, kInWinter + 3600}[k % 3]; });
  compare("main after the loop", repeated(), kInWinter);
  for (int round = 0; round < 2; ++round) {
    stamp(6, 1, 12);
    compare("a body after main's July", in_a_body(), kInSummer);
    stamp(6, 1, 12, 0);
    compare("a body after main's July in standard time", in_a_body(), kInWinter);
    tarn::forall(Domain(1), [](Index) { stamp(6, 1, 12); });
    compare("main after a body's July", repeated(), kInSummer);
  }
}
""",
    env={"TZ": "CET-1CEST,M3.5.0,M10.5.0/3"},
    may_be_serial=True,
)
