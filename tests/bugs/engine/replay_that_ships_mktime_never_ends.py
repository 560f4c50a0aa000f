"""A step ends after a node is killed, though only its replay ships an `on` that calls mktime in a zone with summer time."""

from _bodies import program
from _nodes import kill
from rig import Cluster, verdict

built = program(
    r"""
#include <ctime>
long noon(int day) { std::tm t{.tm_hour = 12, .tm_mday = 1 + day, .tm_year = 100}; return std::mktime(&t); }
void test(const std::string&) {
  const auto line = Domain{640}.distributed(tarn::Distribution::block_cyclic, {16});
  const auto rain = fresh<int>("rain", line);
  const auto flood = fresh<long>("flood", line);
  rain(21) = 6;
  tarn::step([=] {
    tarn::forall(line, [=](Index k) {
      const Index gauge = (k + 304) % 640;  // 21 is on the same node as 357.
      flood(k) = tarn::on(rain(gauge), [=] { return rain(gauge) > 0 ? noon(rain(gauge)) : 0; });
    });
    std::puts("ran"), std::getchar();
  });
  std::printf("%ld", +flood(357));
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
child = cluster.start(built, env={"TZ": "CET-1CEST,M3.5.0,M10.5.0/3", "TARN_POLICY": "ship"})
child.stdout.readline()
kill(cluster, 1)
said, errors = child.communicate("\n", timeout=60)
verdict(said == "947242800" and "serially" not in errors, said + errors)
