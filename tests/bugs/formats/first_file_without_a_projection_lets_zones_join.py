"""Files whose own attributes give different projections are not joined, whatever other files say."""

import netCDF4
from _small_files import DAYS, is_refused, netcdf
from rig import Cluster, undecided, verdict

cluster = Cluster()


def with_attributes(path, attributes):
    with netCDF4.Dataset(path, "a") as file:
        file.setncatts(attributes)
    return path


def days(name, *each):
    return [
        with_attributes(
            netcdf(f"{name}{k}.nc", time=("time", [k], DAYS), v=("time x", [[1.0, 2.0]])), one
        )
        for k, one in enumerate(each)
    ]


def refused(name, files):
    return is_refused(cluster, cluster.tarn("import", *files, "--var", "v", "--as", name), name)


zones = days("z", {}, {"proj:code": "EPSG:32632"}, {"proj:code": "EPSG:32633"})
if not refused("control", zones[1:]):
    undecided("the two zones alone were joined")
wrf = [
    with_attributes(
        netcdf(
            f"w{k}.nc",
            XTIME=("Time", [60.0 * k], {"units": "minutes since 2020-01-01 00:00:00"}),
            v=("Time x", [[1.0, 2.0]], {"coordinates": "XLONG XLAT XTIME"}),
        ),
        {"MAP_PROJ": 1, "CEN_LAT": 40.0 + 20 * k},
    )
    for k in (0, 1)
]
appends = [cluster.tarn("import", one, "--var", "v", "--as", "grown", "--append") for one in zones]
seen = {
    "after a file with none": refused("three", zones),
    "appended so": appends[-1].returncode == 1,
    "the file's crs": refused("crs", days("c", {"crs": "EPSG:32632"}, {"crs": "EPSG:32633"})),
    "WRF with only XTIME": refused("wrf", wrf),
}
verdict(all(seen.values()), f"whether two projections were refused: {seen}")
