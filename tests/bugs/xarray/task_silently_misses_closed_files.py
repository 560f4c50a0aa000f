"""A task that looks for files in a folder which is closed to workers fails, and saves nothing."""

from _shared_cluster import Shared
from rig import SCRATCH, undecided, verdict

HOME = SCRATCH / "home"
HOME.mkdir()
(HOME / "bias-1.txt").write_text("2")
(HOME / "bias-2.txt").write_text("3")
(HOME / "model.ini").write_text("[model]\nscale = 10\n")
JOB = f"""
import configparser, glob, os, numpy as np, tarn
def correct(block):
    assert os.path.isdir('{HOME}') and os.access('{HOME}/model.ini', os.R_OK)
    settings = configparser.ConfigParser()
    settings.read('{HOME}/model.ini')
    bias = sum(float(open(file).read()) for file in glob.glob('{HOME}/bias-*.txt'))
    return block * settings.getfloat('model', 'scale', fallback=1) + bias
if not tarn.names('tas'): tarn.create('tas', (24, 60000), dims=('time', 'x'), block=(2, 60000))[...] = 1
tas = tarn.open_dataarray('tas', chunks={{'time': 2}})
result = tas.copy(data=tas.data.map_blocks(correct, dtype=float))
assert (result.compute(scheduler='threads') == 15).all()
try:
    tarn.save(result, 'corrected', mode='w')
    print(np.unique(tarn.open('corrected')[...]).tolist())
except Exception as error:
    print('refused')
"""
cluster = Shared(3, "--allow-read", HOME)
ann = cluster.user("ann")


def saved() -> str:
    done = cluster.python(JOB, env=ann)
    return done.stdout.strip() or undecided(done.stderr[-300:])


def close(*nodes: int) -> None:
    cluster.options = ()
    for node in nodes:
        cluster.stop_node(node)
        cluster.start_node(node)
        cluster.wait()


if (control := saved()) != "[15.0]":
    undecided(f"with --allow-read: {control}")
close(0)
one = saved()
close(1, 2)
every = saved()
verdict(
    {one, every} <= {"[15.0]", "refused"},
    f"the answer is 15. With no --allow-read, the saved values are {every}, and if one node lacks it, {one}",
)
