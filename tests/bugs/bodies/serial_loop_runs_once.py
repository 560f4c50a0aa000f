"""A serial loop runs once, whatever other programs and faults do meanwhile.

Promise: docs/program/loops.md, "Serial loops".
"""

import signal

from rig import Cluster, program, signal_each, verdict

job = program(
    r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
using tarn::Index;
constexpr Index kSize = 1'000'000;
long visits;
void await_line(const char* said) {
  std::puts(said);
  std::fflush(stdout);
  std::getchar();
}
int main(int, char** words) {
  const std::string role = words[1];
  if (role == "rival") {
    const auto a = tarn::open<long, 1>("a");
    await_line("ready");
    a(7) += 1000;
    std::printf("%ld\n", +a(7));
    return 0;
  }
  tarn::remove("a");
  const auto a = tarn::create<long>("a", tarn::Domain(kSize));
  const auto loop = [=] {
    tarn::forall(a.domain(), [=](Index k) {
      if (++visits == kSize / 2) await_line("in the loop");
      a(kSize - 1 - k) = a(k) + 1;
      a(3) += 1;
    });
  };
  try {
    if (role == "lone") loop();
    else tarn::step([&] { loop(), await_line("after the loop"); });
  } catch (const tarn::VariablesChanged& error) {
    std::printf("%s ", std::string(error.what()).find("lost its locks") != std::string::npos ? "lost" : error.what());
  }
  std::printf("%ld %ld\n", visits, tarn::reduce(a.domain(), tarn::sum, [=](Index k) { return a(k); }));
}
"""
)
# The loop's writes take 20 MB, of which the program may keep 12 in memory.
cluster = Cluster(3, "--threads", 1, "--memory", "16M")


def reach(process, place):
    if (said := process.stdout.readline().strip()) != place:
        verdict(False, f"the program said '{said}' for '{place}'")
    return process


def go_on(process):
    print(file=process.stdin, flush=True)
    return process


def kill_workers():
    signal_each(cluster.workers(), signal.SIGKILL)


def start_rival():
    return go_on(reach(cluster.start(job, "rival"), "ready"))


saw = {}

for name, env in ("beside a rival", {}), ("debugged", {"TARN_DEBUG": "1"}):
    loop = reach(cluster.start(job, "lone", env=env), "in the loop")
    rival = start_rival()
    kill_workers()
    saw[name] = go_on(loop).stdout.readline().strip()
    reach(rival, "1001").wait()  # Its write came after the loop's, and is kept.

loop = reach(cluster.start(job, "step"), "in the loop")
reach(go_on(loop), "after the loop")
kill_workers()
saw["replayed"] = go_on(loop).stdout.readline().strip()

loop = reach(cluster.start(job, "lone"), "in the loop")
loop.send_signal(signal.SIGSTOP)
start_rival().wait()
loop.send_signal(signal.SIGCONT)
saw["suspended"] = go_on(loop).stdout.readline().strip()

loop = reach(cluster.start(job, "lone"), "in the loop")
cluster.signal(0, signal.SIGKILL)
saw["without a node"] = go_on(loop).stdout.readline().strip()

verdict(
    {saw["beside a rival"], saw["debugged"]} <= {"1000000 2000000", "1000000 2001000"}
    and rival.returncode == 0
    and saw["replayed"] == saw["without a node"] == "1000000 2000000"
    and saw["suspended"] in ("lost 1000000 1000", "lost 500000 1000"),
    f"visits and totals: {saw}",
)
