"""A table whose labels are right is taken once they are dates, and the refusal says how to convert them."""

from _script import check

check(
    """
import pandas as pd
faults = []
for k, (step, form) in enumerate([
    ("MS", "%Y-%m"), ("D", "%Y%b%d"), ("D", "%Y.%j"), ("D", "%Y_%j"), ("D", "sst_%d-%m-%Y.nc"),
    ("D", "%Y%m%d120000-NCEI-L4_GHRSST-v02.0.nc"), ("MS", "%Y%b"), ("MS", "%m.%Y"), ("MS", "%m-%b"), ("MS", "tas_%b_%Y.nc"),
    ("MS", "b.e21.B1850.cam.h0.%Y-%m.nc"), ("AS", "tas_%Y01-%Y12.nc"), ("AS", "era5_%Y_2t.nc"), ("AS", "JJA %Y"), ("10AS", "%Ys"),
]):
    times = pd.date_range("2000-01-01", periods=3, freq=step)
    tarn.save(xr.DataArray(np.zeros(3), {"time": times}, ["time"]), f"a{k}")
    with contextlib.suppress(ValueError):
        tarn.open(f"a{k}")[...] = pd.Series([3.0, 2, 1], pd.Index(times[::-1].strftime(form), name="time"))
        bug(f"{form} was taken backwards")
    try:
        tarn.open(f"a{k}")[...] = pd.Series([1.0, 2, 3], pd.Index(times.strftime(form), name="time"))
        faults.append(form)
    except ValueError as error:
        assert "pd.to_datetime" in str(error) and not tarn.open(f"a{k}")[...].any(), error
    tarn.open(f"a{k}")[...] = pd.Series([1.0, 2, 3], times)
    assert tarn.open(f"a{k}")[...].tolist() == [1, 2, 3]
bug(f"guessed at: {faults}") if faults else right("all are refused as text, and taken as dates")
"""
)
