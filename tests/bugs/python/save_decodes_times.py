"""tarn.save takes what tarn.open_dataarray(..., decode_times=False) gave, also in units that xarray can't decode."""

import rig
from _script import check

check(
    """
faults = []
for k, units in enumerate(["months", "months since 1960-01-01", "years since 1960-01-01"]):
    times = ("time", [0.5, 1.5, 2.5], {"units": units})
    xr.Dataset({"sst": ("time", [1.0, 2, 4])}, {"time": times}).to_netcdf(f"{k}.nc")
    command = ["import", f"{k}.nc", "--var", "sst", "--as", f"{k}/sst"]
    subprocess.run([TARN, *command], check=True, capture_output=True)
    sst = tarn.open_dataarray(f"{k}/sst", decode_times=False)
    try:
        anomalies = tarn.save(sst - sst.mean(), f"{k}/anomalies")
        assert (sst - anomalies).shape == (3,)
    except (ValueError, TypeError, AssertionError) as error:
        assert k > 0, "the control"
        faults.append(f"{units}: {error!r:.90}")
bug("; ".join(faults)) if faults else right("all are saved, with their own times")
""".replace(
        "TARN", repr(str(rig.TARN))
    )
)
