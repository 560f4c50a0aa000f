"""A serial loop that calls `gmtime` or the like, and then fails, has changed no variable. One that succeeds counts once."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <ctime>
long days = 0;
template <class Day>
void count(Index length, Day day) {
  for (const Index bad : {Index{7}, length}) {
    days = 0;
    try {
      tarn::forall(Domain{length}, [=](Index k) {
        const std::time_t noon = 43200;
        days += day(&noon);
        if (k == bad) throw std::runtime_error("a missing value");
      });
    } catch (const tarn::Error&) { std::printf("failed "); }
    std::printf("%ld ", days);
  }
}
void test(const std::string&) {
  count(10, [](const std::time_t* time) { return std::gmtime(time)->tm_mday; });
  count(5000, [](const std::time_t* time) { return std::localtime(time)->tm_mday; });
  count(20, [](const std::time_t* time) { return std::ctime(time)[9] - '0'; });
}
"""
)
done = Cluster(3).run(built, env={"TZ": "UTC"})
verdict(done.stdout == "failed 0 10 failed 0 5000 failed 0 20 ", account(done))
