"""Under every policy, a deferred step may call mktime within `on` in a zone with summer time, and `main` gets its guess."""

from _bodies import program
from rig import Cluster, verdict

built = program(
    r"""
#include <ctime>
long stamp(int month, int day, int hour, int is_summer) {
  std::tm local{.tm_min = 30, .tm_hour = hour, .tm_mday = day, .tm_mon = month, .tm_year = 100, .tm_isdst = is_summer};
  return std::mktime(&local);
}
long season(int is_summer) { return stamp(6 * is_summer, 1, 12, is_summer); }
void test(const std::string&) try {
  const auto line = Domain{600}.distributed(tarn::Distribution::block_cyclic, {16});
  const auto rain = fresh<int>("rain", line);
  const auto flood = fresh<long>("flood", line);
  for (int round = 0; round < 12; ++round) {
    const int last = round % 2;
    season(1 - last);
    tarn::step(tarn::deferred, [=] {
      tarn::forall(line, [=](Index k) {
        const auto stamp_if_wet = [=] { return k == 5 ? season(1 - last) : k == 40 + 16 * round ? season(last) : 0; };
        flood(k) = tarn::on(rain(599 - k), [=] { return round < 6 ? stamp_if_wet() : tarn::on(rain((k + 200) % 600), stamp_if_wet); });
      });
    });
    if (stamp(9, 29, 2, -1) != 972779400 + 3600 * (1 - last)) std::printf("another guess in round %d; ", round);
    if (flood(5) != season(1 - last)) std::printf("another time in round %d; ", round);
  }
  std::printf("done");
} catch (const tarn::Error& error) { show(error); }
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
zone = {"TZ": "CET-1CEST,M3.5.0,M10.5.0/3"}
said = {
    policy: cluster.run(built, env=zone | {"TARN_POLICY": policy}).stdout
    for policy in ("ship", "fetch", "adaptive", "random")
}
verdict(set(said.values()) == {"done"}, str(said))
