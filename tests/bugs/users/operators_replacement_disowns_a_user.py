"""A user still owns an array that the operator has replaced, and can end its shares and extend it.
"""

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
