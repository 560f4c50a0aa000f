"""A restore by name succeeds though another begins meanwhile, of an array whose name has a checksum that starts alike."""

import os
import signal

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

BOBS = "bob/day-1" if os.environ.get("CONTROL") else "bob/day-104959"  # As ann/0/86.
cluster = Cluster()
FILL = f"""
import tarn
for k in range(100): tarn.create(f"ann/0/{{k}}", (4,))[...] = 1
for k in range(1, 60): tarn.copy("ann/0/", f"ann/{{k}}/")
tarn.create("{BOBS}", (4,))
"""
must("/usr/bin/python3", "-c", FILL, env=cluster.env)
backups = SCRATCH / "backups"
must(TARN, "backup", backups, env=cluster.env)

fresh = Cluster()
WATCH = """
import tarn
print(tarn.names(), flush=True)
while len(tarn.names(".pending/leased/bac0bac0bac0")) < 200: pass
"""
watch = fresh.start("/usr/bin/python3", "-c", WATCH)
watch.stdout.readline()
first = fresh.start(TARN, "restore", backups, "ann/")
watch.wait(60)
first.send_signal(signal.SIGSTOP)
if first.poll() is not None:
    undecided("the first restore had ended")
second = fresh.tarn("restore", backups, "bob/")
first.send_signal(signal.SIGCONT)
out, error = first.communicate(timeout=100)
verdict(
    first.returncode == second.returncode == 0,
    f"first: {out} {error} second: {second.stdout} {second.stderr}",
)
