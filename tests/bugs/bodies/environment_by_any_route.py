"""A body is refused the environment by any route, and the C library still has its own."""

from _serial import holds

holds(
    r"""
#include <unistd.h>
#include <ctime>
#include <fstream>

void test() {
  fails("environ", "the environment", [] { tarn::collect(Domain(4), [](Index) { return environ[0] != nullptr; }); });
  fails("/proc", "/proc/self/environ", [] {
    tarn::collect(Domain(4), [](Index) { return std::ifstream("/proc/self/environ").get(); });
  });
  for (const int hours : {9, 3}) {
    setenv("TZ", ("EAST-" + std::to_string(hours)).c_str(), 1);
    compare("the zone", tarn::reduce(Domain(4), tarn::max, [](Index) {
      const std::time_t time = 0;
      std::tm parts;
      return std::getenv("TMPDIR") && !std::getenv("NOT_SET") ? localtime_r(&time, &parts)->tm_hour : -1;
    }), hours);
  }
}
"""
)
