"""WRF's files join even if they give their times only as the text `Times`, as met_em files do."""

from _field import check

check(
    """
for hour in 0, 6:
    with netCDF4.Dataset(f"{hour}.nc", "w") as file:
        for name, size in ("Time", None), ("DateStrLen", 19), ("west_east", 2):
            file.createDimension(name, size)
        file.createVariable("Times", "S1", ("Time", "DateStrLen"))[0] = np.array(list(f"2021-07-14_{hour:02}:00:00"), "S1")
        file.createVariable("v", "f4", ("Time", "west_east"))[0] = hour
expect("v", lambda: imported("6.nc", "0.nc").values, [[0, 0], [6, 6]])
right("they join in order")
"""
)
