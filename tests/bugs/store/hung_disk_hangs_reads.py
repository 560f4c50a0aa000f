"""If one node's disk hangs while it is idle, reads wait for ever, though two other replicas are well. The node stays `up`, and is never replaced.

Promise: a "slow machine is set aside", and "a node that stays away or slow is replaced" (docs/guarantees.md). A fault of one node
costs a program "a delay" (docs/program/errors.md). A write "survives the loss of any one machine or disk".
What happens: four machines have a node each. Node 1's reads, writes and syncs stop returning, as with a dying device or a lost
network volume. Every read of an array, by box, element or reduction, then hangs with no error; the disk was left so for 160 s. `tarn status`
says that all is well. With `repair_after_s = 10`, node 1 is neither set aside nor replaced.
Expected: the array is read from the other replicas, as it is when the disk gives EIO instead (the control).
How often: every time.
Cause: blobs::Service::get (store/blobs/service.cpp) asks peers only once the local read has returned. Replicas::try_next
(store/client/replicas.cpp) waits as long as the node answers pings. The disk's meter (node/health/meters.cpp) runs only if bytes
have moved lately, and none do. A disk that hangs while it is busy is set aside.
"""

# Open bug: expected to fail.

import re

from _nodes import client, on_machines, prepare, settle, start, status, until
from rig import SCRATCH, must, undecided, verdict

(SCRATCH / "sick.c").write_text(
    """
#include <errno.h>
#include <sys/syscall.h>
#include <sys/types.h>
#include <unistd.h>
static int fails(void) {
  while (access(FOLDER "/hangs", F_OK) == 0) usleep(100000);
  return access(FOLDER "/fails", F_OK) == 0 && (errno = EIO);
}
int fdatasync(int file) { return fails() ? -1 : syscall(SYS_fdatasync, file); }
ssize_t pread(int file, void* to, size_t size, off_t at) { return fails() ? -1 : syscall(SYS_pread64, file, to, size, at); }
ssize_t pwritev(int file, const void* from, int count, off_t at) { return fails() ? -1 : syscall(SYS_pwritev, file, from, count, at, 0); }
"""
)
must("cc", "-shared", "-fPIC", f'-DFOLDER="{SCRATCH}"', "sick.c", "-o", "sick.so")


def read_while_disk(ailment: str) -> tuple[str, str]:
    cluster = on_machines("abcd")
    file = cluster.dir / "cluster.toml"
    file.write_text(re.sub(r"repair_after_s = \d+", "repair_after_s = 10", file.read_text()))
    start(cluster, 1, env={"LD_PRELOAD": str(SCRATCH / "sick.so")})
    cluster.up()
    prepare(cluster, "save('a', 24)")
    settle(cluster)
    if not until(lambda: status(cluster)["nodes"][1]["leads"] >= 2, 15):
        undecided("node 1 leads no groups")
    must("sleep", 6)
    (SCRATCH / ailment).touch()
    found = client(cluster, "print(check('a', 24))", limit=70)
    state = next(
        (
            f"{n['state']} with {n.get('replicas')} replicas"
            for n in status(cluster)["nodes"]
            if n["id"] == 1
        ),
        "gone",
    )
    (SCRATCH / ailment).unlink()
    cluster.down()
    return found, state


if (control := read_while_disk("fails")[0]) != "whole":
    undecided(f"with EIO, the array is: {control}")
found, state = read_while_disk("hangs")
verdict(found == "whole", f"the read: {found}; node 1 is {state}")
