"""If the catalog goes back, `tarn recover` says that rights have ended, and `tarn accept` names arrays that have lost their coordinates."""

import time

from _nodes import accept_arrays, client, kill, lose_disk, prepare, settle, start, status, until
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

DAYS = f"""
import netCDF4
places = np.random.default_rng(1).uniform(-90, 90, 10000)
for day in range(2):
    with netCDF4.Dataset(f'{SCRATCH}/day{{day}}.nc', 'w') as file:
        file.createDimension('time', None), file.createDimension('station', len(places))
        file.createVariable('time', 'f8', ('time',))[:] = [day]
        file.createVariable('lat', 'f8', ('station',))[:] = places
        tas = file.createVariable('tas', 'f4', ('time', 'station'))
        tas.coordinates, tas[0] = 'lat', 1
"""
cluster = Cluster(6)


def append(day: int, name: str) -> None:
    must(TARN, "import", "--append", f"day{day}.nc", "--var", "tas", "--as", name, env=cluster.env)


prepare(cluster, DAYS)
append(0, "grown")
append(0, "untouched")
time.sleep(1)
settle(cluster)
kill(cluster, 2)
append(1, "grown")
time.sleep(2)
lose_disk(cluster, 0, 1)
start(cluster, 0, 1, 2)
time.sleep(2)
recovered = cluster.tarn("recover", "--yes", "--accept-loss")
said = recovered.stdout + recovered.stderr
if not until(lambda: status(cluster)["serving"], 30):
    undecided(f"the cluster did not resume: {said}")
named = [line.split()[0] for line in accept_arrays(cluster).splitlines() if "coordinates" in line]
broken = [
    name
    for name in ("grown", "untouched")
    if client(cluster, f"print(len(tarn.open('{name}').coords['lat']))") != "10000"
]
verdict(
    named == broken and "untouched" not in broken and "every share and every user's key" in said,
    f"{broken} lost their coordinates, and {named} were named. The recovery said: {said}",
)
