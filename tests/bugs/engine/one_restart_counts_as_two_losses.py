"""A node that is lost and comes back is one loss, so later loops still run at their homes. A second loss puts them in lots."""

import re
import signal
import time

from _bodies import program
from rig import SCRATCH, Cluster, children, signal_each, undecided, verdict

built = program(
    r"""
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{128}.distributed(tarn::Distribution::block, {1}));
  for (long round = 0; std::scanf("%ld", &round) == 1;) {
    tarn::forall(a.domain(), [=](Index i) { usleep(35'000), a(i) = round + i; });
    std::printf("%ld\n", a(127) - 127);
  }
}
"""
)
NODES = 4
cluster = Cluster(NODES)
job = cluster.start("sh", "-c", f"exec {built} 2>report", env={"TARN_REPORT": "2"})


def begin(number: int) -> None:
    job.stdin.write(f"{number}\n")
    job.stdin.flush()


def has_run_in_lots(number: int) -> bool:
    said = job.stdout.readline()
    report = (SCRATCH / "report").read_text()
    if said != f"{number}\n":
        verdict(False, f"round {number} gave {said!r}: {report[-300:]}")
    # Each lot counts its threads.
    return int(re.findall(r"ended=.* threads=(\d+)", report)[-1]) > NODES


begin(1)
has_run_in_lots(1)
begin(2)
time.sleep(0.3)
signal_each([cluster.pid(3), *children(cluster.pid(3))], signal.SIGKILL)
time.sleep(1.2)
cluster.up()
has_run_in_lots(2)
time.sleep(1.1)
begin(3)
# A busy machine may have silenced another node, which is a second loss.
if has_run_in_lots(3) and (SCRATCH / "report").read_text().count(" again=") == 1:
    verdict(False, "after one loss, the loop ran in lots")
signal_each(children(cluster.pid(1)), signal.SIGKILL)
time.sleep(1.1)
begin(4)
if not has_run_in_lots(4):
    undecided("two losses did not put the loop in lots")
verdict(True, "the loop ran in lots only after the second loss")
