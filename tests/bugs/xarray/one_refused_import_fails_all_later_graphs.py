"""After one computation is refused a closed file, the program's other computations still work."""

from _shared_cluster import Shared
from rig import SCRATCH, undecided, verdict

(HOME := SCRATCH / "home").mkdir()
(SITE := SCRATCH / "site-packages").mkdir()
(HOME / "model.ini").write_text("[model]\n")
(SITE / "labmodel.py").write_text(
    f"import configparser\nconfigparser.ConfigParser().read('{HOME}/model.ini')\n"
)
JOB = f"""
import sys; sys.path.append('{SITE}')
import numpy as np, tarn
tarn.create('tas', (4, 10), dims=('time', 'x'))[...] = 1
tas = tarn.open_dataarray('tas', chunks={{'time': 1}}).data
def plain(block): return block * 2
def importing(block):
    import labmodel
    return block * 2
for function in plain, importing, importing, plain, plain:
    try: print(float(tas.map_blocks(function, meta=np.zeros((0, 0))).sum().compute()))
    except PermissionError: print('refused')
"""
cluster = Shared(3, "--allow-read", SITE)
done = cluster.python(JOB, env=cluster.user("ann"))
seen = done.stdout.split()
if len(seen) != 5 or seen[0] != "80.0":
    undecided(done.stdout + done.stderr[-300:])
verdict(
    seen[3:] == ["80.0"] * 2,
    f"a computation that opens no file gave {seen[0]}, and after another was refused {seen[3:]}",
)
