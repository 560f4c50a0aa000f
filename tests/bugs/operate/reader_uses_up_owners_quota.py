"""A reader's own arrays don't use up the quota of the owner whose array they are made `like`.

Promise (docs/operate/users.md, Quotas): an array, with its names and attributes, counts "toward its owner's quota".
"""

from _lab import Lab, said
from rig import SCRATCH, TARN, must, verdict

DAYS = 8
(SCRATCH / "days.py").write_text(
    f"""
import netCDF4, numpy as np
places = np.random.default_rng(1).uniform(-90, 90, (2, 50_000))
for day in range({DAYS}):
    with netCDF4.Dataset(f'day{{day}}.nc', 'w') as file:
        file.createDimension('time', None), file.createDimension('station', 50_000)
        times = file.createVariable('time', 'f8', ('time',))
        times.units, times[:] = 'days since 2000-01-01', [day]
        for name, values in zip(('lat', 'lon'), places):
            file.createVariable(name, 'f8', ('station',))[:] = values
        tas = file.createVariable('tas', 'f4', ('time', 'station'))
        tas.coordinates, tas[0] = 'lat lon', day
"""
)
must("/usr/bin/python3", "days.py")
lab = Lab()
ann, bob = lab.user("ann"), lab.user("bob")
lab.must(TARN, "user", "quota", "ann", "6M")
for day in range(DAYS):
    added = ann.tarn("import", "--append", f"day{day}.nc", "--var", "tas", "--as", "tas")
    if added.returncode:
        break
    ann.must(TARN, "share", "tas", "bob")
    bob.must(
        "/usr/bin/python3",
        "-c",
        "import tarn; tas = tarn.open('tas');"
        f"tarn.create('mean{day}', tas.shape[1:], dims=tas.dims[1:], like=tas)",
    )
ann.must(TARN, "rm", "tas")
again = ann.python("import tarn; tarn.create('new', (5 << 20,), 'uint8')")
verdict(
    added.returncode == again.returncode == 0,
    f"with a quota of 6M, Ann's append of day {day} (0.2 MB each) exited {added.returncode}. "
    f"Once she had no array, creating 5M gave: {said(again)}",
)
