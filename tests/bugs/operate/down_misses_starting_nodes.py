"""`tarn down` after an interrupted `tarn up` succeeds, and nodes that were still starting run on."""

import re
import signal
import time

from rig import TARN, Cluster, children, must, verdict

cluster = Cluster(5)
cluster.down()
left, tries = [], 10
for _ in range(tries):
    up = cluster.start(TARN, "up", "--dir", cluster.dir)
    while up.poll() is None and len(children(up.pid)) < 5:
        pass
    up.send_signal(signal.SIGINT)
    up.wait()
    said = must(TARN, "down", "--dir", cluster.dir)
    time.sleep(1)
    running = len(re.findall(r'"pid"', cluster.tarn("status", "--json").stdout))
    if running > 0:
        left.append(f"'{said.split('.')[0]}', and {running} run")
    cluster.down()
verdict(not left, f"nodes outlived `tarn down` in {len(left)} of {tries} tries: {left[:3]}")
