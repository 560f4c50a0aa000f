"""Later calls of a serial loop that needs the program leave its workers alone, which other threads' steps may be using."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <ctime>
void test(const std::string&) {
  const auto year = fresh<int>("year", Domain{10});
  const auto worker = [=] { return tarn::on(year(0), [] { return getpid(); }); };
  int kept = 0;
  for (int call = 0; call < 10; ++call) {
    const pid_t before = worker();
    tarn::forall(year.domain(), [=](Index k) {
      const std::time_t time = k * 40000000;
      year(k) = std::gmtime(&time)->tm_year;
    });
    kept += getsid(before) >= 0 && worker() == before;
  }
  std::printf("%d", kept);
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout.isdigit() and int(done.stdout) > 0, account(done))
