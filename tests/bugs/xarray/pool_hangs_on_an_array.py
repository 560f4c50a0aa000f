"""`multiprocessing.Pool().map` hangs for ever if a task's argument is an array that the child can't use.

Promise: docs/reference/python.md, "A process that is forked after its parent has used Tarn gets an error", and "Unpickling raises
`tarn.Error` if the array has been removed".
What happens: with Linux's default method, `pool.map(f, [a, a])` prints the children's tracebacks and never returns. With `spawn`,
which the manual asks for, the same happens if the array has been removed.
Expected: `map` raises tarn.Error, as it does when the task opens the array by name.
How often: 3 of 3 runs.
Cause (read): `_unpickled` in python/tarn/_array.py talks to the cluster. A pool's child unpickles outside its `try`, so it dies
and the task is never answered. The handle could instead connect, or raise, at its first use.
"""

# Open bug: expected to fail.

import os
import signal
import subprocess

from rig import SCRATCH, Cluster, undecided, verdict

cluster = Cluster()
(SCRATCH / "job.py").write_text(
    """
import multiprocessing, sys, tarn
def total(a):
    return (tarn.open(a) if isinstance(a, str) else a)[:].sum()
if __name__ == "__main__":
    method, given = sys.argv[1:]
    a = tarn.create(method + given, 4)
    if method == "spawn":
        tarn.remove(a.name)
    with multiprocessing.get_context(method).Pool(1) as pool:
        try:
            pool.map(total, [a if given == "array" else a.name])
        except tarn.Error:
            pass
"""
)


def ends(*words: str) -> bool:
    job = subprocess.Popen(
        ["/usr/bin/python3", "job.py", *words],
        env=os.environ | cluster.env,
        start_new_session=True,
        stderr=subprocess.DEVNULL,
    )
    try:
        return job.wait(20) == 0
    except subprocess.TimeoutExpired:
        os.killpg(job.pid, signal.SIGKILL)
        return False


if not (ends("fork", "name") and ends("spawn", "name")):
    undecided("the control failed")
hung = [method for method in ("fork", "spawn") if not ends(method, "array")]
verdict(not hung, f"map had not ended after 20 s with the methods {hung}")
