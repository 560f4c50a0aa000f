"""After `tarn recover --accept-loss`, an array whose coordinates may have gone back is in doubt.

Once it is accepted it has its true coordinates, or else `tarn accept` has said that they are lost, and it has none.

NODES="0 1 2" takes the catalog back instead, for which the old coordinates are kept.
STATIONS=100 leaves the trigger out: the coordinates then fit in the catalog. So does LAG=0.
"""


import os
import time

from _nodes import accept_arrays, client, kill, lose_disk, prepare, settle, start, status, until
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

DAY = f"""
import netCDF4
places = np.random.default_rng(1).uniform(-90, 90, {os.environ.get("STATIONS", 10000)})
def write(day):
    with netCDF4.Dataset(f'{SCRATCH}/day{{day}}.nc', 'w') as file:
        file.createDimension('time', None), file.createDimension('station', len(places))
        times = file.createVariable('time', 'f8', ('time',))
        times.units, times[:] = 'days since 2000-01-01', [day]
        file.createVariable('lat', 'f8', ('station',))[:] = places
        tas = file.createVariable('tas', 'f4', ('time', 'station'))
        tas.coordinates, tas[0] = 'lat', day + 1
"""
*LOST, LAGGING = map(int, os.environ.get("NODES", "3 4 5").split())
cluster = Cluster(6)


def append(day: int) -> None:
    must(TARN, "import", "--append", f"day{day}.nc", "--var", "tas", "--as", "tas", env=cluster.env)


prepare(cluster, DAY + "for day in range(4): write(day)")
for day in range(3):
    append(day)
time.sleep(1)
settle(cluster)
if os.environ.get("LAG") != "0":
    kill(cluster, LAGGING)
append(3)
time.sleep(2)
lose_disk(cluster, *LOST)
start(cluster, *LOST, LAGGING)
time.sleep(2)
recovered = cluster.tarn("recover", "--yes", "--accept-loss")
print(recovered.stdout, recovered.stderr)
if not until(lambda: status(cluster)["serving"], 30):
    undecided(f"the cluster did not resume: {recovered.stderr}")
CHECK = """
try:
    tas = tarn.open('tas')
    print('lat' in tas.coords and list(tas.coords['time'][:3]) == [0, 1, 2] and (tas.coords['lat'] == places).all() or list(tas.coords))
except tarn.Error as error:
    print(error)
"""
listed = "in doubt" in cluster.tarn("ls").stdout
before = client(cluster, DAY + CHECK)
accepted = accept_arrays(cluster)
after = client(cluster, DAY + CHECK)
verdict(
    ("in doubt" in before and "tas" in recovered.stdout if listed else before == "True")
    and after == ("[]" if "tas is accepted without its coordinates" in accepted else "True"),
    f"listed as in doubt: {listed}. It gave: {before}. Then: {accepted.strip()} It gave: {after}",
)
