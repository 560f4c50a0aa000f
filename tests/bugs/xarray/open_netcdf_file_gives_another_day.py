"""Tasks read the right values from a netCDF-3 file that an installed package keeps open."""

from _tasks import check

check(
    '''
values = np.random.default_rng(0).random((24, 4096))
normals = np.arange(values.size, dtype=float).reshape(values.shape)
xr.DataArray(normals, dims=("time", "x"), name="tas").to_netcdf("normals.nc", format="NETCDF3_64BIT", engine="netcdf4")
install("normals", f"""
    import xarray as xr
    FILE = xr.open_dataset({os.path.abspath("normals.nc")!r}, engine="netcdf4")

    def anomaly(chunk):
        return chunk - FILE.tas[0].values
""")
import normals as package

compare(each(lambda chunk: package.anomaly(chunk), in_days(values)), values - normals[0])
'''
)
