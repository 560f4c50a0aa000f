"""A job that is forgotten runs on an edited export of its array, once the owner says so."""

from _job import run_job, tarn
from _user_script import script
from rig import Cluster, verdict

cluster = Cluster()
run_job(cluster, 2)
tarn(cluster, "export", "total", "total.nc")
script(
    cluster,
    "import netCDF4\nwith netCDF4.Dataset('total.nc', 'a') as file: file['total'][:] = 10\nsay()",
)
tarn(cluster, "rm", "total")
tarn(cluster, "import", "total.nc", "--var", "total", "--as", "total")
refused = run_job(cluster, 2)
tarn(cluster, "job", "forget", "job")
unasked = run_job(cluster, 2)
tarn(cluster, "accept", "--resume-steps", "total")
afresh = run_job(cluster, 2)
verdict(
    refused[:2] == unasked[:2] == (0, 10) and afresh == (2, 12, ""),
    f"{refused}, {unasked}, and then {afresh}",
)
