"""A drain purges no deleted array if it could not fit even without them."""

import os
import time

from _nodes import is_healthy, on_machines, prepare, settle, until
from rig import TARN, undecided, verdict

cluster = on_machines("abcc")
for node, disk in enumerate(("1G", "1G", "60M", "60M")):
    folder = cluster.dir / f"node-{node}"
    cluster.start(
        TARN, "node", "--id", node, "--dir", folder, "--disk", disk, "--log", f"{folder}.log"
    )
until(lambda: is_healthy(cluster), 30)
prepare(cluster, "save('a', 76); save('thesis', 12, 3); tarn.remove('thesis')")
settle(cluster)


def is_kept() -> bool:
    return "thesis" in cluster.tarn("ls", "--deleted").stdout


time.sleep(6)
if not is_kept():
    undecided("it was purged before the drain")
if os.environ.get("CONTROL"):
    time.sleep(20)
    verdict(is_kept(), "with no drain")
done = cluster.tarn("drain", 3)
verdict(is_kept() or done.returncode == 0, f"the deleted array is kept: {is_kept()}; {done.stderr}")
