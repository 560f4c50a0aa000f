"""An export of a prefix holds what was under it at one instant, so never a write without an array that was saved before it.

Each of the 20 exports has a prefix of its own, and a writer that goes on until the export has ended.
"""

import rig
from _script import check

check(
    f"TARN = {str(rig.TARN)!r}"
    + """
import itertools, netCDF4

def export(run):
    return subprocess.Popen([TARN, "export", f"{run}/", "run.nc", "--overwrite"], stderr=subprocess.PIPE, text=True)

def exported():
    with netCDF4.Dataset("run.nc") as file:
        days, made = int(file["days"][0]), sorted(int(key[3:]) for key in file.variables if key[3:].isdigit())
    return days, made, made in (list(range(1, days + 1)), list(range(1, days + 2)))

refused = 0
for run in range(20):
    days, exporting = tarn.create(f"{run}/days", 1, "int64"), None
    for k in itertools.count(1):
        tarn.create(f"{run}/day{k}", 1)
        days[0] = k
        if k >= 30:  # Opening these takes the export a while.
            exporting = exporting or export(run)
            time.sleep(0.03)
            if exporting.poll() is not None:
                break
    if exporting.returncode:  # It may refuse, as `tarn tag` does.
        said = exporting.stderr.read()
        assert exporting.returncode == 1 and "changed an array meanwhile" in said, said
        refused += 1
    elif not (seen := exported())[2]:
        bug(f"export {run + 1} has days = {seen[0]}, and the arrays of days {seen[1][0]} to {seen[1][-1]}")
assert export(run).wait() == 0 and exported()[2], "the control, with no writer"
right(f"{20 - refused} exports are each of one instant, and {refused} were refused")
""",
    limit=300,
)
