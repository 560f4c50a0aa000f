"""A lone serial loop is run again, from the same variables, if its input changes while its program is paused."""

import signal
import time

from _bodies import program
from rig import Cluster, undecided, verdict

built = program(
    r"""
long next_number = 0;
void test(const std::string& how) {
  if (how == "write") return void(tarn::open<int, 1>("wet")(0) = 2);
  auto wet = fresh<int>("wet", Domain{1000}), number = fresh<int>("number", Domain{1000});
  wet.put(std::vector<int>(1000, 1));
  std::puts("begins");
  for (int tries = 0; tries < 2; ++tries) {
    try {
      tarn::forall(wet.domain(), [=](Index k) { if (wet(k) > 0) number(k) = ++next_number; usleep(6000); });
      break;
    } catch (const tarn::Error& error) { show(error); }
  }
  std::printf("the last number is %d\n", +number(999));
}
"""
)
cluster = Cluster(3)


def outcome(pauses: bool) -> str:
    job = cluster.start(built)
    job.stdout.readline()
    time.sleep(3)
    if pauses:
        job.send_signal(signal.SIGSTOP)
    writer = cluster.start(built, "write")
    if pauses:
        time.sleep(7)
        job.send_signal(signal.SIGCONT)
    if writer.wait(60):
        undecided("the writer failed: " + writer.stderr.read())
    return "; ".join(reversed(job.communicate(timeout=60)[0].splitlines()))


RIGHT = "the last number is 1000"
if (control := outcome(False)) != RIGHT:
    undecided("with no pause: " + control)
seen = outcome(True)
verdict(seen == RIGHT, seen)
