"""A Dask task that looks for a file by a relative path gives the program's answer, or raises."""

import os

from _shared_cluster import Shared
from rig import SCRATCH, undecided, verdict

(HOME := SCRATCH / "home").mkdir()
(HOME / "masks").mkdir()
(HOME / "masks/a.txt").touch()
(HOME / "model.ini").write_text("[model]\nscale = 10\n")
os.chown(HOME, 12345, 12345)
JOB = """
import configparser, glob, numpy as np, tarn
def correct(block):
    (settings := configparser.ConfigParser()).read('model.ini')
    return block * settings.getfloat('model', 'scale', fallback=1) + len(glob.glob('masks/*.txt'))
tarn.remove('tas')
tarn.create('tas', (4, 10), dims=('time', 'x'))[...] = 1
tas = tarn.open_dataarray('tas', chunks={'time': 2})
result = tas.copy(data=tas.data.map_blocks(correct, dtype=float))
assert (result.compute(scheduler='threads') == 11).all()
try: print(np.unique(tarn.save(result, 'corrected', mode='w').values).tolist())
except PermissionError: print('refused')
"""
cluster = Shared(3)
ann = cluster.user("ann")


def saved(mode: int) -> str:
    HOME.chmod(mode)
    done = cluster.python(JOB, env=ann, cwd=HOME)
    return done.stdout.strip() or undecided(done.stderr[-300:])


control, seen = saved(0o755), saved(0o700)
verdict(
    {control, seen} <= {"refused", "[11.0]"},
    f"the answer is 11. From a home of mode 755: {control}. Of mode 700: {seen}",
)
