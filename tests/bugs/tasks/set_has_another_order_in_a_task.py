"""A task goes through the program's set in the program's order."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import numpy as np, tarn, xarray as xr
tas = tarn.save(xr.DataArray(np.arange(40.0).reshape(4, 10), dims=("time", "x")), "tas").chunk(time=1)
def statistics(names):
    def all_of(rows):
        return np.stack([getattr(np, name)(rows, axis=-1) for name in names], -1)
    sizes = {"output_sizes": {"statistic": len(names)}}
    result = xr.apply_ufunc(all_of, tas, input_core_dims=[["x"]], output_core_dims=[["statistic"]], dask="parallelized",
                            output_dtypes=[float], dask_gufunc_kwargs=sizes)
    return result.assign_coords(statistic=list(names))
def mislabelled(result):
    return sum(not np.allclose(result.sel(statistic=name), getattr(np, name)(tas.values, axis=-1)) for name in wanted)
wanted = {"min", "max", "mean", "std", "sum", "var", "ptp"}
assert mislabelled(tarn.save(statistics(list(wanted)), "control")) == 0
assert mislabelled(statistics(wanted).compute(scheduler="sync")) == 0
try: print(mislabelled(tarn.save(statistics(wanted), "statistics")))
except Exception: print("refused")
"""
)
done = Cluster().run("/usr/bin/python3", "job.py", env={"PYTHONHASHSEED": "random"})
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() in ("0", "refused"),
    f"saved statistics that have another's label: {done.stdout.strip()} of 7",
)
