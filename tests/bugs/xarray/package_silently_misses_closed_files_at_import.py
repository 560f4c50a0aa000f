"""A computation fails if a package looks for its settings in a closed folder as a task imports it."""

from _shared_cluster import Shared
from rig import SCRATCH, undecided, verdict

(HOME := SCRATCH / "home").mkdir()
(SITE := SCRATCH / "site-packages").mkdir()
(HOME / "model.ini").write_text("[model]\nscale = 10\n")
(SITE / "labmodel.py").write_text(
    f"""import configparser
settings = configparser.ConfigParser()
settings.read('{HOME}/model.ini')
def correct(block): return block * settings.getfloat('model', 'scale', fallback=1)
"""
)
JOB = f"""
import sys; sys.path.append('{SITE}')
import labmodel, numpy as np, tarn
tarn.create('tas', (4, 100), dims=('time', 'x'))[...] = 1
tas = tarn.open_dataarray('tas', chunks={{'time': 2}})
result = tas.copy(data=tas.data.map_blocks(labmodel.correct, dtype=float))
assert (result.compute(scheduler='threads') == 10).all()
try:
    tarn.save(result, 'corrected')
    print(np.unique(tarn.open('corrected')[...]).tolist())
except PermissionError:
    print('refused')
"""


def saved(*options: object) -> str:
    cluster = Shared(3, "--allow-read", SITE, *options)
    done = cluster.python(JOB, env=cluster.user("ann"))
    return done.stdout.strip() or undecided(done.stderr[-300:])


if (control := saved("--allow-read", HOME)) != "[10.0]":
    undecided(control)
verdict(
    (seen := saved()) in ("[10.0]", "refused"),
    f"the answer is 10, and with the folder closed the saved values are {seen}",
)
