"""A body's localtime_r gives main's hour, or fails the loop if main has changed TZ and the C library has not read it."""

from _serial import holds

holds(
    r"""
#include <ctime>

int hour(Index k) {
  const std::time_t time = k * 3600;
  std::tm parts;
  return localtime_r(&time, &parts)->tm_hour;
}
std::vector<int> hours() { return tarn::collect(Domain(40), [](Index k) { return hour(k); }); }

void test() {
  tarn::forall(Domain(1), [](Index) {});
  setenv("TZ", "EST5", 1);
  const std::vector<int> first = hours();
  compare("the first zone that is used", first, hour);

  setenv("TZ", "JST-9", 1);
  compare("main keeps that", hour(10), 5);
  fails("a zone that is unread", "without calling tzset", hours);
  compare("a body that needs no zone", tarn::reduce(Domain(4), tarn::sum, [](Index k) { return k; }), 6);
  allow_serial("main has changed TZ");
  compare("a body that reads it", tarn::collect(Domain(40), [](Index k) { return tzset(), hour(k); }), [](Index k) { return int(k + 9) % 24; });
  allow_serial("");
  compare("main has that too", hour(10), 19);
  setenv("TZ", "MSK-3", 1);
  tzset();
  compare("after tzset", hours(), hour);

  setenv("TZ", "CET-1", 1);
  std::tm parts{.tm_mday = 1, .tm_year = 100};
  std::mktime(&parts);
  compare("after mktime", hours(), hour);
}
"""
)
