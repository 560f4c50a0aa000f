"""`tarn up` fails if the emptied node that it is waiting for dies."""

import signal
import sys

from rig import HERE, TARN, Cluster, undecided, verdict

sys.path.append(str(HERE.parent / "store"))
from _nodes import lose_disk, prepare, settle, slow_syncs

cluster = Cluster(3)
prepare(cluster, "save('a', 48)")
settle(cluster)
lose_disk(cluster, 0)
up = cluster.start(TARN, "up", "--dir", cluster.dir, env=slow_syncs())
progress = up.stderr.readline()
if "Blocks left to copy" not in progress:
    undecided(f"tarn up showed no progress: {progress}")
cluster.signal(0, signal.SIGKILL)
if up.poll() is not None:
    undecided("the copying ended before the node did")
up.communicate()
verdict(up.returncode != 0, f'tarn up said "{progress.strip()}" and exited with {up.returncode}')
