"""Cuts a program off from its cluster just after its Nth message, for longer than it waits."""

from concurrent.futures import ThreadPoolExecutor

from rig import SCRATCH, Cluster, must, verdict

(SCRATCH / "outage.c").write_text(
    """
#include <errno.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static atomic_long left, until, total;
static atomic_int program;
int messages_sent(void) { return program = getpid(), total; }
void cut_after(int messages) { program = getpid(), left = messages; }
int reconnect(void) { left = 0; return atomic_exchange(&until, 0) != 0; }
static int is_cut(int socket) {
  if (time(0) >= until) return 0;
  syscall(SYS_shutdown, socket, 2);
  return errno = ECONNRESET;
}
long recvmsg(int socket, void* message, int flags) { return is_cut(socket) ? -1 : syscall(SYS_recvmsg, socket, message, flags); }
long sendmsg(int socket, const void* message, int flags) {
  if (is_cut(socket)) return -1;
  const long sent = syscall(SYS_sendmsg, socket, message, flags);
  if (getpid() != program) return sent;  // In a worker, a write to these makes its loop serial.
  ++total;
  if (--left == 0) until = time(0) + 4;
  return sent;
}
"""
)
OUTAGE = SCRATCH / "outage.so"
must("cc", "-shared", "-fPIC", SCRATCH / "outage.c", "-o", OUTAGE)

# It changes only the upper half of each element, and the operations count in the lower.
RIVAL = """
import sys, tarn
hot = tarn.create("hot", 4, "int64")
hot[...] = 1
print(flush=True)
while True:
    for k in range(4): hot.fetch_add(k, 1 << 32)
"""


def try_each(operations: list[str], *program: object) -> None:
    """The program follows the recipe for one operation, cut off after each message in turn.

    It begins with the last, and leaves out the first ones if a busy machine makes it take over two minutes.
    For each try it prints how that ended, and how often the operation had then taken effect.
    """
    cluster = Cluster(3)
    cluster.start("/usr/bin/python3", "-c", RIVAL).stdout.readline()
    env = {"TARN_WAIT": "1", "LD_PRELOAD": str(OUTAGE)}
    right = {"returned 1", "applied 1", "unapplied 0", "failed 0"}
    settled = set()

    def faults_of(operation: str) -> list[str]:
        done = cluster.run(*program, operation, env=env, limit=400)
        lines = done.stdout.splitlines()
        print(operation, {line: lines.count(line) for line in set(lines)})
        faults = sorted(set(lines) - right) + [done.stderr[-300:]] * (done.returncode != 0)
        if any("applied" in line for line in lines):
            settled.add(operation)
        return [f"{operation}: {fault}" for fault in faults]

    with ThreadPoolExecutor(len(operations)) as pool:
        faults = sum(pool.map(faults_of, operations), [])
    verdict(
        bool(settled) and not faults,
        "; ".join(faults) or f"{len(settled)} of {len(operations)} operations were settled",
    )
