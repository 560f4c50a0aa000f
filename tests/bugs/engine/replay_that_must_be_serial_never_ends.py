"""A step ends after it has lost its worker, though only the replay of its loop writes a static."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <csignal>
long strangers = 0;
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{1});
  tarn::step([=] {
    const pid_t worker = tarn::on(a(0), [] { return getpid(); });
    tarn::forall(a.domain(), [=](Index k) {
      if (getpid() != worker) ++strangers;
      a(k) = 7;
    });
    kill(worker, SIGKILL);
  });
  std::printf("%ld", +a(0));
}
"""
)
done = Cluster(3).run(built, limit=30)
verdict(done.stdout == "7", account(done))
