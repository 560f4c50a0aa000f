"""Promise: docs/program/python.md: with `like`, the new array "has that array's attributes and the coordinates that fit".
  docs/operate/users.md: an array belongs to the user who created it.
"""


import rig

cluster = rig.Cluster()
rig.must(rig.TARN, "user", "key", "ann", "--to", "ann", env=cluster.env)
ANN = {"TARN_CLUSTER": str(rig.SCRATCH / "ann/cluster.toml")}


def python(source: str, env: dict[str, str] = {}) -> str:
    return rig.must(
        "/usr/bin/python3",
        "-c",
        "import numpy as np, tarn, xarray as xr\n" + source,
        env=cluster.env | env,
    ).strip()


def coordinates_left(n: int) -> str:
    python(
        f"tarn.save(xr.DataArray(np.zeros(({n}, {n})), dims=('y', 'x'), coords=dict(lat=(('y', 'x'), np.random.rand({n}, {n})))), 'sst{n}')"
    )
    rig.must(rig.TARN, "share", f"sst{n}", "ann", env=cluster.env)
    show = f"print(*tarn.open('mine{n}').coords)"
    if (
        python(
            f"sst = tarn.open('sst{n}'); tarn.create('mine{n}', sst.shape, dims=sst.dims, like=sst); {show}",
            ANN,
        )
        != "lat"
    ):
        rig.undecided("her array never had the coordinates")
    rig.must(rig.TARN, "share", f"sst{n}", "ann", "--stop", env=cluster.env)
    return python(show, ANN)


if coordinates_left(5) != "lat":
    rig.undecided("the control lost its coordinates")
left = coordinates_left(100)
rig.verdict(left == "lat", f"her own array's coordinates are now: {left or 'none'}")
