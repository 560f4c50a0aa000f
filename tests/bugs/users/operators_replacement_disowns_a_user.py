"""When the operator replaces a user's array with `mode="w"`, the user stops owning it, and can't end its shares or extend it.

Promise: docs/reference/xarray.md, "Only an array's owner or the operator may replace it, and whoever could use the old array
can use the new one". docs/operate/users.md, the owner "may share, rename or remove it".
What happens: Ann owns a growing array, and lets Bob write it. The operator corrects it with `tarn.save(..., mode="w")`.
It now belongs to the operator, with no word to anybody, and leaves Ann's quota. Bob's share is carried over, but Ann's
`tarn share --stop` is refused, so he goes on writing. Her daily append is refused too. No command gives the array back.
Expected: Ann can do with the new array what she could with the old, as after the operator's `tarn restore` or `undelete`.
How often: always.
Cause (read): Directory::publish in src/store/catalog/directory.cpp keeps the new array's creator as its owner, and
Grant::inherit in grant.hpp gives the old owner only a share.
"""

# Open bug: expected to fail.

from _shared_cluster import Shared
from rig import undecided, verdict

cluster = Shared(3)
ann, bob = cluster.user("ann"), cluster.user("bob")


def after_replacement_by(user: dict[str, str], name: str) -> list[str]:
    """What Ann is refused."""
    steps = [
        cluster.python(
            f"import tarn\ntarn.create('{name}', (2, 50), dims=('time', 'x'), growing=True)[...] = 1",
            env=ann,
        ),
        cluster.tarn("share", name, "bob", "--write", env=ann),
        cluster.python(
            f"import tarn\ntarn.save(tarn.open_dataarray('{name}') + 1, '{name}', mode='w', append_dim='time')",
            env=user,
        ),
    ]
    if any(step.returncode for step in steps):
        undecided("".join(step.stderr[-200:] for step in steps))
    tries = [
        cluster.tarn("share", name, "bob", "--stop", env=ann),
        cluster.python(
            f"import numpy, tarn\ntarn.open('{name}').append(numpy.ones((1, 50)))", env=ann
        ),
    ]
    return [one.stderr.splitlines()[-1] for one in tries if one.returncode]


if refused := after_replacement_by(ann, "control"):
    undecided(f"after Ann's own replacement: {refused}")
refused = after_replacement_by({}, "sst")
verdict(not refused, f"Ann is refused {len(refused)} of 2 things: {' '.join(refused)}")
