"""A lone serial loop fails, with its variables changed, if its program is paused for a few seconds beside a writer.

Promise: docs/program/steps.md, after a conflict "A lone loop is run again for you instead". docs/guarantees.md: "Other programs can't keep
a loop from finishing", except on input that you may only read. docs/reference/bodies.md now says that "A loop without its locks fails".
What happens: a `forall` that numbers cells with a global is suspended for 7 s, as by Ctrl-Z or a batch system. Meanwhile another program
writes one element of its input. The loop throws "it lost its locks ... Run the step again". A program that does so then saves the numbers
1001 to 2000, as the first try's count remains. Release 0.3.0 (9c2dd48) gave no error, and saved 1 to 1000.
Expected: no error, and the last number is 1000.
How often: always (3 of 3).
Cause: read. run_under_locks in src/caller/library/steps.cpp relies on locks that lapse after 3 s, and can't run the body again.
"""

# Open bug: expected to fail.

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
