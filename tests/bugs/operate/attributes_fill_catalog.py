"""A user with a quota of 1 MiB keeps everybody from creating arrays, and the operator from seeing who did it.

Promise: quotas bound what each user takes, and `tarn user list` and `tarn ls` show it (docs/operate/users.md).
What happens: Ann's program makes arrays of one byte in a loop, each with a long `history` attribute. Attributes count toward no
quota. At 32 MiB of them the operator's `tarn ls` and `tarn user list` fail; the latter says "give a longer prefix", and takes none.
At 256 MiB no user can create or import anything. A thousand ordinary imports, with 32 KiB of coordinates each, reach the first.
Expected: Ann is refused first. Bob can create an array, and `tarn user list` works.
How often: always.
Cause: src/store/catalog/directory.cpp: check_quota counts elements only, and kMaxCatalogBytes is one pool for all. src/cli/user.cpp,
list_users, adds up one listing of everything.
"""

# Open bug: expected to fail.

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
verdict(
    created.returncode == listed.returncode == 0,
    f"after Ann made {made} arrays of one byte, Bob's create: {said(created, 150)}; `tarn user list`: {said(listed, 90)}",
)
