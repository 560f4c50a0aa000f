"""A body may call localtime_r after main has set TZ to another name of the zone that it had."""

from _serial import holds

holds(
    r"""
#include <ctime>
#include <filesystem>

// The hour, and the first letter of the zone's name.
int hour(Index k) {
  const std::time_t time = 3600 * k;
  std::tm parts;
  localtime_r(&time, &parts);
  return 1000 * parts.tm_hour + parts.tm_zone[0];
}
std::vector<int> hours() { return tarn::collect(Domain(4), [](Index k) { return hour(k); }); }

void test() {
  compare("main's hour", hour(1), 1000 + 'G');
  for (const char* zone : {"UTC0", "UTC", "Etc/UTC", "", "<+00>0"}) {
    setenv("TZ", zone, 1);
    compare(zone, hours(), hour);
  }
  for (const char* zone : {"UTC1", "GMT0BST,M3.5.0/1,M10.5.0"}) {
    setenv("TZ", zone, 1);
    fails(zone, "without calling tzset", hours);
  }
  setenv("TZ", "Atlantic/Reykjavik", 1);  // It has had other offsets.
  if (std::filesystem::exists("/usr/share/zoneinfo/Atlantic/Reykjavik")) fails("a file", "without calling tzset", hours);

  setenv("TZ", "JST-9", 1);
  const std::tm parts{.tm_mday = 1, .tm_year = 100};
  char text[30];
  std::strftime(text, sizeof text, "%%s", &parts);
  fails("after a format that reads no zone", "without calling tzset", hours);
  std::strftime(text, sizeof text, "%s", &parts);
  compare("main's new hour", hour(1), 10000 + 'J');
  compare("after one that does", hours(), hour);
}
""",
    env={"TZ": "GMT0"},
)
