"""`tarn share PREFIX/ bob --stop` ends every share, also while the owner's job swaps two names under the prefix."""

from _shared_cluster import Shared
from rig import TARN, must, undecided, verdict

cluster = Shared(3)
ann, bob = cluster.env | cluster.user("ann"), cluster.env | cluster.user("bob")
MAKE = "import tarn\nfor name in ['current', 'previous'] + [f'day-{k}' for k in range(100)]: tarn.create('p/' + name, (4,))"
must("/usr/bin/python3", "-c", MAKE, env=ann)
SWAP = """
import select, sys, tarn
print(flush=True)
while not select.select([sys.stdin], [], [], 0.1)[0]:
    tarn.rename('p/current', 'p/spare')
    tarn.rename('p/previous', 'p/current')
    tarn.rename('p/spare', 'p/previous')
"""


def left_after_stop(swaps):
    must(TARN, "share", "p/", "bob", env=ann)
    if swaps:
        job = cluster.start("/usr/bin/python3", "-c", SWAP, env=ann)
        job.stdout.readline()
    done = cluster.tarn("share", "p/", "bob", "--stop", env=ann)
    if swaps:
        job.communicate("\n")
    return must(TARN, "ls", "p/", env=bob).strip() if done.returncode == 0 else ""


if any(left_after_stop(False) for _ in range(3)):
    undecided("the control failed")
for attempt in range(1, 21):
    if left := left_after_stop(True):
        verdict(False, f"in try {attempt} the command exited 0, and Bob still had: {left}")
verdict(True, "no share was left after a command that succeeded, in 20 tries")
