"""gmtime_r and timegm make the C library read TZ too, so a body's localtime_r must not go by one that main has set since."""

from _serial import build
from rig import Cluster, undecided, verdict

SOURCE = r"""
#include <ctime>

void test() {
  std::time_t time = 0;
  std::tm parts{.tm_mday = 1};
  std::getenv("BY_TIMEGM") ? void(timegm(&parts)) : void(gmtime_r(&time, &parts));
  setenv("TZ", "JST-9", 1);
  fails("a zone that is unread", "without calling tzset", [=] {
    tarn::reduce(Domain(4), tarn::sum, [=](Index) {
      std::tm own;
      return localtime_r(&time, &own)->tm_hour;
    });
  });
}
"""
if (built := build("subject", SOURCE)).returncode:
    undecided(f"it does not compile: {built.stderr[-300:]}")
cluster = Cluster(3)
said = [
    cluster.run("./subject", env={"TZ": "EST5"} | more).stdout for more in ({}, {"BY_TIMEGM": "1"})
]
verdict(said == ["same a zone that is unread\n"] * 2, "".join(said))
