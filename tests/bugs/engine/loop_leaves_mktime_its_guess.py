"""After a loop of any form, mktime reads the hour that comes twice as it would after a plain loop."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <ctime>
long stamp(int month, int day, int hour, int is_summer) {
  std::tm local{.tm_min = 30, .tm_hour = hour, .tm_mday = day, .tm_mon = month, .tm_year = 100, .tm_isdst = is_summer};
  return std::mktime(&local);
}
long season(Index is_summer) { return stamp(6 * is_summer, 1, 12, is_summer); }
void check(const char* what, auto loop) {
  for (const int last : {0, 1}) {
    season(1 - last);
    loop(last);
    if (stamp(9, 29, 2, -1) != 972779400 + 3600 * (1 - last)) std::printf("%s %d; ", what, last);
  }
}
void test(const std::string&) {
  const auto line = Domain{600}.distributed(tarn::Distribution::block_cyclic, {16});
  const auto a = fresh<long>("a", line);
  const auto both = [=](int last) { tarn::forall(line, [=](Index k) { season(1 - last), season(k == 599 ? last : 1 - last); }); };
  check("forall", both);
  check("a few iterations", [=](int last) { tarn::reduce(line, tarn::sum, [=](Index k) { return k < 300 ? season((k + 1 + last) % 2) : 0; }); });
  check("deferred", [=](int last) { tarn::step(tarn::deferred, [=] { both(1 - last), both(last); }); });
  check("on", [=](int last) { tarn::on(a(5), [=] { season(last); }); });
  std::fputs("the rest may be serial\n", stderr);
  check("calls", [=](int last) {
    tarn::forall(line, [=](Index k) { season(1 - last), tarn::on(a(599 - k), [=] { season(last); }); });
  });
  check("stencil", [=](int last) {
    tarn::forall(line, [=](Index k) { a(k) = k == 599 ? last : 1 - last; });
    tarn::stencil(a, tarn::Stencil<1>(1, {tarn::Edge::wrap}), [](auto u) { return season(u(0)); });
  });
  try {
    tarn::forall(line, [=](Index k) { a(k) = k % 2; });
    tarn::step(tarn::deferred, [=] { tarn::stencil(a, tarn::Stencil<1>(1, {tarn::Edge::wrap}), [](auto u) { return season(u(0)); }); });
  } catch (const tarn::Error& error) { std::printf(std::strstr(error.what(), "mktime") ? "done" : "another error"); }
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
for policy in "ship", "fetch":
    done = cluster.run(built, env={"TZ": "CET-1CEST,M3.5.0,M10.5.0/3", "TARN_POLICY": policy})
    if done.stdout != "done" or "serially" in done.stderr.partition("the rest")[0]:
        verdict(False, f"with {policy}, {account(done)} {done.stderr[-400:]}")
verdict(True, "the guess is the plain loop's")
