"""A user's attributes can't keep others from creating arrays, nor the operator from seeing who has them."""

from _lab import PYTHON, Lab, said
from rig import TARN, verdict

lab = Lab()
ann, bob = lab.user("ann"), lab.user("bob")
lab.must(TARN, "user", "quota", "ann", "1M")
create = "import sys, tarn; tarn.create(sys.argv[1], (1000,), attrs={'units': 'K', 'comment': 'x' * 4000})"
bob.must(PYTHON, "-c", create, "control")
made = ann.must(
    PYTHON,
    "-c",
    """
import tarn
count = 0
for size in (500000, 1000):
    try:
        for _ in range(1000):
            tarn.create(f'run/{count}', (1,), 'uint8', attrs={'history': 'x' * size})
            count += 1
    except tarn.Error:
        pass
print(count)
""",
    limit=100,
).strip()
created, listed = bob.run(PYTHON, "-c", create, "mine"), lab.tarn("user", "list")
if created.returncode or listed.returncode:
    verdict(
        False,
        f"after Ann made {made} arrays of one byte, Bob's create: {said(created, 150)}; `tarn user list`: {said(listed, 90)}",
    )

# With no quota, Bob can have more than one reply holds.
bob.must(
    PYTHON,
    "-c",
    "import tarn\nfor k in range(40): tarn.create(f'long/{k}', (1,), attrs={'history': 'x' * 1000000})",
)
names, listed = lab.tarn("ls", "long/"), lab.tarn("user", "list")
verdict(
    names.stdout.count("long/") == 40 and listed.returncode == 0,
    f"`tarn ls` shows {names.stdout.count('long/')} of 40 arrays with 1 MB of attributes each; `tarn user list`: {said(listed, 90)}",
)
