"""A user who may only read an array can compute from it, and gather many points, beside a writer."""


import rig

cluster = rig.Cluster()
OWNER = "import itertools, time, tarn\n"
if (
    made := cluster.python(
        OWNER + "tarn.create('tas', (40, 500, 500), 'float32', dims=('time', 'lat', 'lon'))"
    )
).returncode:
    rig.undecided(made.stderr[-300:])
rig.must(rig.TARN, "user", "key", "ann", "--to", "ann", env=cluster.env)
rig.must(rig.TARN, "share", "tas", "ann", env=cluster.env)


def error_of(source: str) -> str:
    done = cluster.python(
        "import numpy as np, tarn\n" + source,
        env={"TARN_CLUSTER": str(rig.SCRATCH / "ann/cluster.toml")},
    )
    return done.stderr.strip().splitlines()[-1][:110] if done.returncode else ""


SPREAD = "tas = tarn.open_dataarray('tas')[:, :200, :200]\nfor _ in range(3): float((tas - tas.mean('time')).std())"
POINTS = "a = tarn.open('tas'); a[tuple(np.random.default_rng(n).permutation(np.arange({}) % n) for n in a.shape)]"
if control := error_of(SPREAD) or error_of(POINTS.format(1_000_000)):
    rig.undecided(f"a control failed: {control}")
errors = {"1,100,000 points": error_of(POINTS.format(1_100_000))}
writer = cluster.start(
    "/usr/bin/python3",
    "-c",
    OWNER
    + "a = tarn.open('tas'); print(flush=True)\nfor k in itertools.count(): a[0, 0, 0] = k; time.sleep(0.02)",
)
writer.stdout.readline()
errors["a spread beside a writer"] = error_of(SPREAD)
errors["a Dataset beside a writer"] = error_of(
    "import xarray as xr; tas = tarn.open_dataarray('tas')[:, :200, :200]\n"
    "data = xr.Dataset({'mean': tas.mean('time'), 'most': tas.max('time')})\n"
    "for k in range(3): tarn.load(data), tarn.save(data, f'summary{k}')"
)
writer.kill()
rig.verdict(
    not any(errors.values()),
    "; ".join(f"{what}: {error or 'read'}" for what, error in errors.items()),
)
