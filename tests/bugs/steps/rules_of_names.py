"""Names are each user's own, a step runs again once its job is forgotten, and a job follows only the arrays that it is told to."""

from _job import run_job, tarn
from _user_script import script
from rig import SCRATCH, Cluster, verdict

JOB = """
def night(): tarn.save(tarn.open_dataarray(OWN) + 1, OWN, mode="w")
def job():
    try:
        return [tarn.step(night, name="night"), int(tarn.open(OWN)[0])]
    except tarn.Error as error:
        return "refused" if "saved before" in str(error) else str(error)
tarn.save(xr.DataArray([0]), OWN)
seen = [tarn.settle("night"), job(), job(), tarn.settle("night")]
tarn.forget_job("night")
seen += [job(), job()]
tarn.save(xr.DataArray([7]), OWN, mode="w")
seen += [job(), tarn.forget_job("night"), job(), tarn.remove(OWN), tarn.settle("night")]
say(seen=seen)
"""
EXPECTED = [False, [True, 1], [False, 1], True, [True, 2], [False, 2]]
EXPECTED += ["refused", True, [True, 8], True, True]
cluster = Cluster()
for user in "ann", "bob", "cy":
    tarn(cluster, "user", "key", user, "--to", user)
for user in "ann", "bob", "cy":
    env = {"TARN_CLUSTER": str(SCRATCH / user / "cluster.toml")}
    said = script(cluster, f"OWN = {user!r}" + JOB, env=env)
    if said["seen"] != EXPECTED:
        verdict(False, f"{user} saw {said}")

DAILY = """
def day(k): tarn.step(lambda: tarn.save(xr.DataArray([k]), f"daily/{k}"), name=f"daily/{k}")
for k in range(DAYS): day(k)
say(names=tarn.names("daily/"))
"""
script(cluster, "DAYS = 1" + DAILY)
tarn(cluster, "backup", "backups")
tarn(cluster, "rm", *script(cluster, "DAYS = 2" + DAILY)["names"])
tarn(cluster, "restore", "backups", "--job", "daily")
if len((said := script(cluster, "DAYS = 3" + DAILY))["names"]) != 3:
    verdict(False, f"a job that saves an array each day resumed with {said}")


def rename(*names: str) -> None:
    script(cluster, f"for pair in zip({names}, {names[1:]}): tarn.rename(*pair)\nsay()")


run_job(cluster, 2)
tarn(cluster, "backup", "backups")
run_job(cluster, 4)
rename("total", "aside")
tarn(cluster, "restore", "backups", "--job", "job")
runs = [run_job(cluster, 3)]
tarn(cluster, "rm", "total")
rename("aside", "total")
runs += [run_job(cluster, 5)[:2]]
verdict(runs == [(1, 3, ""), (0, 4)], f"on the restored array, and then on the first: {runs}")
