"""After `tarn recover --accept-loss`, an array whose last append was lost has its earlier length, with its coordinates.

Promise (docs/operate/commands.md, tarn recover): the group "may lack the last saved writes", "One whose extension was
lost has its earlier length", and the command "names each array that went back".

Cause: an append replaces coordinates of over 32 KiB. If a data group goes back, the new ones are zeros, and the catalog
has forgotten the old ones.

NODES="0 1 2" takes the catalog back instead, for which the old coordinates are kept.
STATIONS=100 leaves the trigger out: the coordinates then fit in the catalog. So does LAG=0.
"""

# Open bug: expected to fail.

import os
import time

from _nodes import client, kill, lose_disk, prepare, settle, start, status, until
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
print(cluster.tarn("ls").stdout)
said = client(
    cluster,
    DAY
    + """
try:
    tas = tarn.open('tas')
    print(list(tas.coords['time'][:3]) == [0, 1, 2] and (tas.coords['lat'] == places).all())
except tarn.Error as error:
    print(error)
""",
)
verdict(
    said == "True",
    f"recover exited {recovered.returncode}, naming tas: {'tas' in recovered.stdout}. Then: {said}",
)
