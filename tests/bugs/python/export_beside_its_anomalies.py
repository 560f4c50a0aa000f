"""An imported array and what tarn.save made of it, at the same times, go into one export."""

import rig
from _script import check

check(
    f"TARN = {str(rig.TARN)!r}"
    + """
faults = []
for k, attributes in enumerate([
    {"units": "days since 1850-01-01", "calendar": "standard"},
    {"units": "days since 1850-01-01 00:00:00", "calendar": "standard"},
    {"units": "hours since 1900-01-01 00:00:00.0", "calendar": "gregorian"},
    {"units": "days since 1850-1-1", "calendar": "noleap"},
    {"units": "days since 1850-01-01"},
]):
    times = ("time", [54000.0, 54001, 54002], attributes)
    xr.Dataset({"tas": ("time", [1.0, 2, 6])}, {"time": times}).to_netcdf(f"{k}.nc")
    subprocess.run([TARN, "import", f"{k}.nc", "--var", "tas", "--as", f"{k}/tas"], check=True)
    tas = tarn.open_dataarray(f"{k}/tas")
    tarn.save(tas - tas.mean("time"), f"{k}/anomaly")
    if subprocess.run([TARN, "export", f"{k}/tas", f"{k}/anomaly", f"out{k}.nc"]).returncode:
        assert k > 0, "the control"
        faults.append(" ".join(attributes.values()))
    else:
        assert xr.load_dataset(f"out{k}.nc").time.equals(tas.time)
bug("refused for " + "; ".join(faults)) if faults else right("all are exported")
"""
)
