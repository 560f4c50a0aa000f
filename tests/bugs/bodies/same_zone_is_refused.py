"""A body may call localtime_r after main has set TZ to another name of the zone that it had.

Cause: only the names are compared. See journal/bugs/other-ways-into-the-c-library.md.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <ctime>

int hour(Index k) {
  const std::time_t time = 3600 * k;
  std::tm parts;
  return localtime_r(&time, &parts)->tm_hour;
}

void test() {
  compare("main's hour", hour(1), 1);
  setenv("TZ", "UTC0", 1);
#ifdef CONTROL
  tzset();
#endif
  compare("hours", tarn::reduce(Domain(4), tarn::sum, [](Index k) { return hour(k); }), 6);
}
""",
    may_refuse=False,
    env={"TZ": "GMT0"},
)
