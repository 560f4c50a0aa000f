"""A backup that is pruned while another command reads it is not called damaged."""

import signal

from _gate import GatedCluster, holding, start_until_held
from _nodes import prepare
from rig import TARN, must, verdict

cluster = GatedCluster()
prepare(cluster, "save('a', 1)")
must(TARN, "backup", "backups", env=cluster.env)
for flags in ["--verify"], ["--prune", 1]:
    with holding("open */backups/data/*/[0-9]/*", last=0):
        reader = start_until_held(cluster, "backup", "backups", *flags)
        reader.send_signal(signal.SIGSTOP)
        must(TARN, "backup", "backups", "--full", env=cluster.env)
        must(TARN, "backup", "backups", "--prune", 1, env=cluster.env)
    reader.send_signal(signal.SIGCONT)
    said = "".join(reader.communicate())
    if reader.returncode or "damaged" in said:
        verdict(False, f"{flags[0]} said: {said}")
verdict(True, "neither a verify nor a prune found damage")
