"""Named steps are not saved again in an array that xarray read from an export, and Python saved."""

from _job import run_job, tarn
from _user_script import script
from rig import Cluster, verdict

cluster = Cluster()
run_job(cluster, 2)
tarn(cluster, "export", "total", "total.nc")
tarn(cluster, "rm", "total")
script(cluster, "tarn.save(xr.open_dataset('total.nc').total, 'total'); say()")
ran, total, _ = run_job(cluster, 2)
if total != 2:
    verdict(False, f"{ran} steps ran again, and two days total {total}")
for fresh in "v = xr.ones_like(v)", "v = v.copy(data=np.ones(4096, int))", "v[:] = 0":
    tarn(cluster, "rm", "total")
    script(cluster, f"v = xr.open_dataset('total.nc').total; {fresh}; tarn.save(v, 'total'); say()")
    if "tarn job forget" not in (error := run_job(cluster, 2)[2]):
        verdict(False, f"after `{fresh}`, the job was not refused: {error}")
    tarn(cluster, "job", "forget", "job")
    if "--resume-steps" not in (error := run_job(cluster, 2)[2]):
        verdict(False, f"after `{fresh}`, the export's note was lost: {error}")
    tarn(cluster, "accept", "--resume-steps", "total")
    ran, _, error = run_job(cluster, 2)
    if ran != 2:
        verdict(False, f"after `{fresh}`, {ran} steps ran: {error}")
verdict(True, "the job ran on other values only once it was forgotten, and their owner had said so")
