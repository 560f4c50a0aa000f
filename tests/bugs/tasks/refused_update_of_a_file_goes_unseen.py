"""A task's refused write fails the computation, also if it opened the file for reading too."""

from _in_tasks import lines_of, roomy_cluster
from rig import undecided, verdict

seen = lines_of(
    roomy_cluster(),
    """
import contextlib, os, numpy as np, tarn, xarray as xr
LIST = os.path.abspath("bad-days.txt")

def screened(values, mode):
    if (values < 0).any():
        with contextlib.suppress(OSError), open(LIST, mode) as file:
            file.write("bad day\\n")
    return np.maximum(values, 0)

tarn.save(xr.DataArray([1.0, -5.0, 2.0, -7.0], dims="time"), "rain")
days = tarn.open_dataarray("rain", chunks={"time": 1})
for mode, scheduler in ("a+", "sync"), ("a", tarn.scheduler), ("a+", tarn.scheduler):
    open(LIST, "w").close()
    try:
        xr.apply_ufunc(screened, days, kwargs={"mode": mode}, dask="parallelized", output_dtypes=[float]).compute(scheduler=scheduler)
        print(len(open(LIST).readlines()))
    except Exception:
        print("refused")
""",
)
if seen[0] != "2" or seen[1] not in ("2", "refused"):
    undecided(f"a control failed: {seen}")
verdict(
    seen[2] in ("2", "refused"),
    f'the program lists 2 bad days. On the cluster, with "a": {seen[1]}; with "a+": {seen[2]}',
)
