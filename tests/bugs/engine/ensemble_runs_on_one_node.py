"""A loop of a few costly iterations, such as an ensemble's members, runs on all nodes, though its array is one block."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <algorithm>
#include <ctime>
void test(const std::string&) {
  const auto clocks = tarn::create<long>("members", tarn::Domain{48});
  const auto runs = tarn::create<long>("runs", tarn::Domain{48});
  tarn::forall(clocks.domain(), [=](Index member) {
    const auto used = [] {
      timespec time;
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return time.tv_sec * 1000 + time.tv_nsec / 1'000'000;
    };
    for (const long begin = used(); used() < begin + 60;) {}
    clocks(member) = used();
    runs(member) += 1;
  });
  const long most = std::ranges::max(clocks.get()) / 60;  // That one thread has run.
  std::printf("%ld %ld\n", most, std::ranges::count(runs.get(), 1));
}
"""
)
done = Cluster(4, "--threads", 1).run(built)
most, once = map(int, done.stdout.split() or (48, 0))
verdict(most < 36 and once == 48, f"one worker ran {most} of 48; {account(done)}")
