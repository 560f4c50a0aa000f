"""An export of a prefix holds what was under it at one instant, so never a write without an array that was saved before it."""

import rig
from _script import check

check(
    f"TARN = {str(rig.TARN)!r}"
    + """
import netCDF4
WRITER = '''
days = tarn.create("run/days", 1, "int64")
for k in itertools.count(1):
    tarn.create(f"run/day{k}", 1)
    days[0] = k
    if k == 1: print(flush=True)
    time.sleep(0.03 if k < 100 else 1000)
'''
def exported():
    subprocess.run([TARN, "export", "run/", "run.nc", "--overwrite"], check=True)
    with netCDF4.Dataset("run.nc") as file:
        days = int(file["days"][0])
        return days, f"day{days}" in file.variables

is_whole = True
with meanwhile(WRITER):
    for n in range(20):
        with contextlib.suppress(subprocess.CalledProcessError):  # It may refuse, as `tarn tag` does.
            days, is_whole = exported()
        if not is_whole or tarn.open("run/days")[0] == 100:
            break
assert exported()[1], "the control, with no writer"
if not is_whole:
    bug(f"export {n + 1} has days = {days}, but not `day{days}`, which was made before that was written")
right(f"{n + 1} exports are each of one instant")
"""
)
