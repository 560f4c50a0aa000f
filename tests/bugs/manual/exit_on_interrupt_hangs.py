"""A program whose SIGINT handler calls exit() sometimes never ends, if it uses step_async.

Promise: docs/program/errors.md, after Ctrl-C the program's "workers end and its locks are dropped within about 3 s". POSIX does not
make exit() safe in a handler, but such handlers are common, and HaltAtExit in src/caller/library/runtime.cpp allows for them.
What happens: the handler interrupts the thread inside Tarn. exit() runs its thread_local destructors, which wait with no limit for
the save, and the save needs the event loop or the turn that the interrupted thread holds. The program stays until it is killed.
Expected: it ends, as it does with step() (the control), if need be with a message that a save was not finished.
How often: about 1 interrupt in 15. The case tries 150.
Cause: src/caller/library/steps.cpp, ThreadState::~ThreadState and finish_saves.
"""

# Open bug: expected to fail.

import random
import signal
import subprocess
import time

from rig import Cluster, program, undecided, verdict

exe = program(
    r"""
#include <csignal>
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) {
  std::signal(SIGINT, [](int) { std::exit(130); });
  const auto a = tarn::create<double>(words[2], tarn::Domain{600, 600});
  const auto add = [&] { tarn::forall(a.domain(), [=](Index y, Index x) { a(y, x) = a(y, x) + 1; }); };
  add();
  std::puts("running");
  std::fflush(stdout);
  while (true) {
    if (std::string(words[1]) == "plain") tarn::step(add);
    else tarn::step_async(add);
  }
}
"""
)
cluster = Cluster()


def first_hang(mode: str, tries: int) -> int:
    for attempt in range(1, tries + 1):
        child = cluster.start(exe, mode, f"{mode}-{attempt}")
        child.stdout.readline()
        time.sleep(random.uniform(0.02, 0.1))
        child.send_signal(signal.SIGINT)
        try:
            child.communicate(timeout=15)
        except subprocess.TimeoutExpired:
            return attempt
    return 0


if first_hang("plain", 10):
    undecided("the control hung")
hung = first_hang("overlapped", 150)
verdict(
    not hung,
    f"at interrupt {hung}, the program had not ended after 15 s"
    if hung
    else "150 interrupts each ended the program",
)
