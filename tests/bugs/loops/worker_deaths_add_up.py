"""A long loop fails with "its workers keep ending" after a few separate losses of its workers, while every node is up.

Promise (docs/guarantees.md): "Killing, pausing, cutting off or restarting a node may cost time, never a right answer", and
docs/program/errors.md: a worker that dies is "a delay". The limit in guarantees.md, five more losses, excuses it.

What happens: a loop that takes about 5 s has its workers killed from outside every 2 s, twelve times, each time after it
has got on with its work. The loop throws at the sixth to eighth.

Expected: it ends once the faults do, as it does after two (the control). Shows every time.

Cause: src/caller/loops/chain.cpp, Chain::recover(): `worker_deaths` counts over the loop's whole life, and takes no account of
progress or of who ended the worker.
"""

# Open bug: expected to fail.

import contextlib
import os
import signal
import time

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
using tarn::Index;
int main(int, char** arguments) {
  auto done = tarn::create<int>(arguments[1], tarn::Domain{1500}.distributed(tarn::Distribution::block, {10}));
  try {
    tarn::forall(done.domain(), [=](Index k) { usleep(10000), done(k) += 1; });
    std::printf("%ld\n", tarn::reduce(done.domain(), tarn::sum, [=](Index k) { return +done(k); }));
  } catch (const tarn::Error& error) {
    std::puts(error.what());
  }
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()


def with_losses(count: int) -> str:
    child = cluster.start(program, f"done-{count}")
    for _ in range(count):
        time.sleep(2)
        for worker in [worker for node in range(3) for worker in rig.children(cluster.pid(node))]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker, signal.SIGKILL)
    return child.communicate(timeout=60)[0].strip()


if (said := with_losses(2)) != "1500":
    rig.undecided(f"the control said {said}")
said = with_losses(12)
rig.verdict(said == "1500", f"after its workers were killed every 2 s, the loop said: {said}")
