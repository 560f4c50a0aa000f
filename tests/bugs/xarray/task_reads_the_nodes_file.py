"""A Dask task that uses a file gives the program's answer or raises, as a C++ body does.

The program's machine has a folder of its own at one path, as with a local scratch disk. It needs `unshare`.
"""

import os

from rig import SCRATCH, Cluster, undecided, verdict

for name, factor in ("local", "1"), ("own", "10"):
    (SCRATCH / name).mkdir()
    (SCRATCH / name / "factor").write_text(factor)
(SCRATCH / "own/mask").write_text("10")
(SCRATCH / "job.py").write_text(
    f"""
import dask, glob, tarn
def missing(): return sum(int(open(one).read()) for one in glob.glob("{SCRATCH}/local/mask*"))
def older(): return int(open("{SCRATCH}/local/factor").read())
for task in missing, older:
    assert task() == 10
    try: print(dask.delayed(task)().compute(scheduler=tarn.scheduler))
    except Exception: print("refused")
"""
)
flags = "-m" if os.geteuid() == 0 else "-rm"
done = Cluster().run(
    "unshare", flags, "sh", "-c", "mount --bind own local && /usr/bin/python3 job.py"
)
seen = done.stdout.split()
if len(seen) != 2:
    undecided(done.stderr[-300:])
verdict(
    set(seen) <= {"10", "refused"}, f"both answers are 10 in the program, and the tasks gave {seen}"
)
