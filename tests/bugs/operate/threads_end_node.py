"""Workers' threads use up the account's limit on tasks, and the nodes abort.

Promise: a body that goes wrong "fails only its own loop", and "other programs don't notice" (docs/guarantees.md,
docs/program/errors.md); a worker's threads are limited so that it harms nobody (docs/operate/confinement.md).
What happens: the nodes' account has a limit on tasks, as under `ulimit -u` or systemd's default TasksMax, and workers count against it.
Ann runs a few programs whose bodies keep a pool of 200 threads, which is within a worker's limit. Bob then writes an array. A node
wants one more thread for its disk calls, std::thread throws, and the node aborts. Two of the three went together in each run.
Expected: the nodes make do with the threads that they have, and Bob's writes are saved. The control has no limit on tasks.
How often: always. It needs root, to give the nodes an account of their own.
Cause: src/net/event_loop.cpp, LazyPool::submit, starts threads on demand and catches nothing.
"""

# Open bug: expected to fail.

import time

from _lab import Lab, is_root, until
from rig import program, undecided, verdict

if not is_root():
    undecided("this case needs root")
pooled = program(
    r"""
#include <unistd.h>
#include <thread>
#include <tarn/tarn.hpp>
int main() {
  tarn::forall(tarn::Domain{1}, [](tarn::Index) {
    try {
      for (int k = 0; k < 200; ++k) std::thread([] { sleep(100); }).detach();
    } catch (const std::system_error&) {
    }
    sleep(100);
  });
}
"""
)
WRITER = """
import numpy, tarn, threading
def write(name):
    a = tarn.create(name, (3000000,))
    for _ in range(3):
        a[...] = numpy.random.rand(3000000)
threads = [threading.Thread(target=write, args=(f'b{k}',)) for k in range(4)]
[t.start() for t in threads], [t.join() for t in threads]
"""


def trial(*before: str) -> tuple[list[int], str]:
    lab = Lab(before=before)
    ann, bob = lab.user("ann"), lab.user("bob")
    programs = []
    for _ in range(6):
        programs.append(ann.start(pooled))
        time.sleep(0.7)
    writer = bob.start("/usr/bin/python3", "-c", WRITER)
    until(lambda: lab.ended() or writer.poll() is not None, 40)
    until(lambda: len(lab.ended()) == 3, 2)
    ended = lab.ended()
    words = f"signal {-lab.nodes[ended[0]].returncode}: {lab.last_words(ended[0])}" if ended else ""
    for process in (*programs, writer):
        process.kill()
    lab.stop_all()
    return ended, words


if (control := trial())[0]:
    undecided(f"nodes ended with no limit: {control}")
ended, words = trial("prlimit", "--nproc=1024")
verdict(not ended, f"with 1,024 tasks allowed, nodes {ended} ended {words}")
