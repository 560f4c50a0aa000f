"""Named steps are not saved again in an array that was exported, removed and imported."""

from _job import run_job, tarn
from _user_script import script
from rig import Cluster, verdict

cluster, totals = Cluster(), {}
run_job(cluster, 2)
for file in "total.nc", "total.zarr":
    tarn(cluster, "export", "total", file)
    tarn(cluster, "rm", "total")
    tarn(cluster, "import", file, "--var", "total", "--as", "total")
    _, total, error = run_job(cluster, 2)
    totals[file] = total if "saved before" in error else f"{total} {error}"

# A Python job goes on from the import once it is accepted.
JOB = """
if not tarn.names("count"): tarn.save(xr.DataArray([0]), "count")
for day in range(%d): tarn.step(lambda: tarn.save(tarn.open_dataarray("count") + 1, "count", mode="w"), name=f"count/{day}")
say(count=int(tarn.open("count")[0]))
"""
script(cluster, JOB % 1)
tarn(cluster, "export", "count", "count.nc")
tarn(cluster, "rm", "count")
tarn(cluster, "import", "count.nc", "--var", "count", "--as", "count")
tarn(cluster, "job", "accept", "count")
if set(totals.values()) == {2}:
    totals["Python"] = script(cluster, JOB % 2)["count"]
verdict(set(totals.values()) == {2}, f"two days total {totals}")
