"""After a restore, a handle or a pickle whose length the array has not had since then neither reads nor writes."""

from _nodes import client, prepare, roll_back
from rig import Cluster, must, verdict

# Each array is empty in the backup, grows to the first length, is restored, and grows to the second.
LENGTHS = (
    "{'longer': (4, 2), 'shorter': (2, 4), 'emptied': (4, 0), 'whole': (4, 6), 'same': (2, 2)}"
)
WRITER = f"""
import pickle, numpy as np, tarn
handles = {{name: tarn.open(name).append(np.zeros((old, 8))) for name, (old, _) in {LENGTHS}.items()}}
pickles = {{name: pickle.dumps(handle) for name, handle in handles.items()}}
print('extended', flush=True); input()
def outcome(use):
    try:
        use()
        return 'works'
    except tarn.Error as error:
        return 'refused' if 'restored from backups' in str(error) else repr(error)
for name, a in handles.items():
    uses = [lambda: a[-1, 0], lambda: a[...], lambda: a.sum(), lambda: a.__setitem__((-1, 0), 5), lambda: a.__setitem__(..., 5)]
    print(name, *{{outcome(use) for use in uses}}, outcome(lambda: pickle.loads(pickles[name])[...]), outcome(lambda: tarn.open(name)[...]))
"""
EXPECTED = """longer refused refused works
shorter refused works works
emptied refused refused works
whole works works works
same works works works
[[1.0, 1.0], [1.0, 1.0, 1.0, 1.0], [], [5.0, 5.0, 5.0, 5.0, 1.0, 1.0], [5.0, 5.0]]"""
cluster = Cluster(3)
prepare(cluster, f"for name in {LENGTHS}: tarn.create(name, (0, 8), block=(4, 8))")
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
writer = cluster.start("/usr/bin/python3", "-c", WRITER)
writer.stdout.readline()
cluster.down()
roll_back(cluster, "backup", 0, 1, 2)
cluster.up()
prepare(
    cluster,
    f"for name, (_, new) in {LENGTHS}.items(): new and tarn.open(name).append(np.ones((new, 8)))",
)
said = "".join(writer.communicate("\n"))
said += client(cluster, f"print([tarn.open(name)[:, 0].tolist() for name in {LENGTHS}])")
verdict(said == EXPECTED, said)
