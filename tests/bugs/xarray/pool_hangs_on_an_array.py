"""`multiprocessing.Pool().map` raises if a task's argument is an array that the child can't use."""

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
