"""Appending a Dataset succeeds though its projection or hybrid coefficients differ, and the new values silently get the old ones."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def day(kind, time, value):
    data = xr.Dataset({"v": (("time", "lev"), [[1.0, 2]])}, {"time": ("time", [time], {"units": "days since 2000-01-01"}), "lev": [1.0, 2]})
    if kind == "crs":
        data.v.attrs["grid_mapping"] = "crs"
        data["crs"] = (), 0, {"grid_mapping_name": "transverse_mercator", "longitude_of_central_meridian": value}
    else:
        data.lev.attrs["formula_terms"] = "ap: ap"
        data["ap"] = "lev", [value, 100]
    return data
def trial(kind, second):
    name, command = f"{kind}{second:.0f}", os.environ["PYTHONPATH"].split("/../")[0] + "/tarn"
    for time, value in enumerate([3.0, second]):
        day(kind, time, value).to_netcdf(file := f"{name}-{time}.nc")
        by_file = not subprocess.run([command, "import", "--append", file, "--var", "v", "--as", name + "-files"], capture_output=True).returncode
        try:
            tarn.save(xr.open_dataset(file), name + "/", append_dim="time")
        except (ValueError, tarn.Error):
            pass
    return [by_file, len(tarn.open(name + "/v")) == 2]
say(control=trial("crs", 3.0) + trial("ap", 3.0), crs=trial("crs", 9.0), ap=trial("ap", 9.0))
""",
)
if not (all(seen["control"])):
    undecided(str(seen))
verdict(not any(seen["crs"] + seen["ap"]), f"appended [as a file, from Python]: {seen}")
