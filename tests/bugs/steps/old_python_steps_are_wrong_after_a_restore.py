"""Python steps that 1938d077 saved are neither repeated nor wrongly skipped after a restore by name."""

from _job import tarn
from _release import RELEASE, adopted
from rig import Cluster, verdict


def job(cluster: Cluster, nights: int) -> str:
    done = cluster.run("/usr/bin/python3", RELEASE / "stepper.py", nights)
    if "new name" in done.stderr:
        verdict(False, f"it would be saved twice under {done.stderr}")
    return (done.stdout + ("refused" if "saved before" in done.stderr else done.stderr)).strip()


same, new = adopted("1938d077-nights"), Cluster()
tarn(same, "backup", "later")
tarn(same, "rm", "total")
tarn(same, "restore", "later", "total", "--job-prefix", "night")
seen = [job(same, 4)]
tarn(same, "rm", "total")
tarn(same, "restore", same.dir / "backups", "total")
seen += [job(same, 5)]
tarn(same, "job", "forget", "night2", "night3")
tarn(same, "job", "accept", "--prefix", "night")
seen += [job(same, 5)]
tarn(new, "restore", "later", "total")
seen += [job(new, 5)]
tarn(new, "job", "accept", "--prefix", "night")
seen += [job(new, 5)]
tarn(shared := Cluster(), "user", "key", "bob", "--to", "bob")
shared.python(
    "import tarn\nfor k in range(5): tarn.step(lambda: None, name=f'night{k}')",
    env={"TARN_CLUSTER": "bob/cluster.toml"},
)
tarn(shared, "restore", "later", "total")
seen += [job(shared, 5)]
EXPECTED = [
    "skipped skipped skipped skipped 4 14",
    "refused",
    "skipped skipped ran ran ran 5 15",
    "refused",
    "skipped skipped skipped skipped ran 5 15",
    "refused",
]
verdict(seen == EXPECTED, f"{seen}")
