"""Files that xarray saved with one time each join and append with the times that they hold."""

import rig
from _script import check

check(
    f"TARN = {str(rig.TARN)!r}"
    + """
import pandas as pd
times = pd.date_range("2020-06-01", periods=180, freq="1min")
rain = xr.DataArray(np.arange(180.0), {"time": times}, name="rain")
wanted = rain.resample(time="5min").sum()

def differences(each):
    files = [f"{each}-{k}.nc" for k in range(0, 180, each)]
    for k, file in zip(range(0, 180, each), files):
        rain[k : k + each].to_netcdf(file)
    assert xr.concat(map(xr.load_dataarray, files), "time").equals(rain)
    subprocess.run([TARN, "import", *files, "--var", "rain", "--as", f"{each}/rain"], check=True)
    joined = tarn.open_dataarray(f"{each}/rain")
    sums = joined.resample(time="5min").sum().values
    return int((joined.time.dt.minute.values != times.minute).sum()), int((sums != wanted).sum())

assert differences(2) == (0, 0), "the control"
moved, sums = differences(1)
bug(f"{moved} times are in the minute before, and {sums} sums are wrong") if moved else right("same")
"""
)
