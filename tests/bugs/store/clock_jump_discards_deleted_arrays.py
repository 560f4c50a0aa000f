"""A removed array can be undeleted though the clocks leap by 8 days, while the nodes run or are stopped. A discard is logged, once."""

import time

from _clock import set_clock, settable_clock
from rig import TARN, Cluster, must, verdict

with settable_clock():
    cluster = Cluster()
    for name, days in ("slow", -8), ("running", 0), ("stopped", 0), ("final", 0):
        set_clock(days)
        source = f"import tarn; tarn.create({name!r}, 8)[...] = 7; tarn.remove({name!r})"
        must("/usr/bin/python3", "-c", source, env=cluster.env)
    must(TARN, "rm", "--now", "final", env=cluster.env)
    set_clock(8)
    time.sleep(6)
    lost = [name for name in ("slow", "running") if cluster.tarn("undelete", name).returncode]
    cluster.down()
    set_clock(16)
    cluster.up()
    time.sleep(6)
lost += ["stopped"] if cluster.tarn("undelete", "stopped").returncode else []
logs = [log.read_text() for log in cluster.dir.glob("node-*/node.log")]
said = [(log.count("discarded"), log.count('the deleted array "final"')) for log in logs]
verdict(not lost and said == [(1, 1)] * 3, f"lost: {lost}. Discards in the logs: {said}")
