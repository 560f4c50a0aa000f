"""f"{tas.mean():.2f}" prints the number, as it does in xarray."""

from _script import check

check(
    """
local = xr.DataArray([1.0, 2, 4], dims="time")
remote = tarn.save(local, "tas")
assert f"{local.mean():.2f}" == f"{float(remote.mean()):.2f}" == "2.33", "the control"
try:
    assert f"{remote.mean():.2f}" == "2.33"
except TypeError as error:
    bug(error)
right("2.33")
"""
)
