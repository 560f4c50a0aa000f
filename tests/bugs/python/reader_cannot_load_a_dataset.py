"""A user who may only read a Dataset can't load or save its mean while its owner writes. 0.2.0 could.

Promise: docs/operate/users.md: a reader's "snapshots and short loops get through" while an array is written.
Happens: `tarn.load(ds.mean("time"))` and `tarn.save` fail with "tarn::exclusive needs the right to write each array".
Expected: the values, as with no writer (the control).
How often: nearly always.
Cause: a Dataset's variables are computed in one step, and src/caller/dynamic/array.cpp, in_one_snapshot, answers a Conflict
  by locking its inputs for writing.
"""

# Open bug: expected to fail.

import rig

cluster = rig.Cluster()
NAMES = "era/tas", "era/pr"
made = cluster.python(
    f"import tarn\nfor n in {NAMES}: tarn.create(n, (40, 200, 200), 'f4', dims=('time', 'y', 'x'))"
)
if made.returncode:
    rig.undecided(made.stderr[-300:])
rig.must(rig.TARN, "user", "key", "ann", "--to", "ann", env=cluster.env)
for name in NAMES:
    rig.must(rig.TARN, "share", name, "ann", env=cluster.env)


def error_of(prefix: str) -> str:
    done = cluster.python(
        f"""import tarn
mean = tarn.open_dataset('era/').mean('time')
for k in range(3):
    tarn.load(mean), tarn.save(mean, f'{prefix}{{k}}/')""",
        env={"TARN_CLUSTER": str(rig.SCRATCH / "ann/cluster.toml")},
    )
    return done.stderr.strip().splitlines()[-1][:130] if done.returncode else ""


if control := error_of("quiet"):
    rig.undecided(f"the control failed: {control}")
writer = cluster.start(
    "/usr/bin/python3",
    "-c",
    """import itertools, time, tarn
a = tarn.open('era/tas')
print(flush=True)
for k in itertools.count():
    a[0, 0, 0] = k
    time.sleep(0.02)""",
)
writer.stdout.readline()
error = error_of("busy")
writer.kill()
rig.verdict(not error, error or "she loaded and saved it")
