"""Reads go on while one node's disk hangs."""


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
