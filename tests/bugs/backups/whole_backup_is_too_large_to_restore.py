"""A backup fills a new cluster, though its arrays' names take more than one entry of the log."""

from rig import TARN, Cluster, must, verdict

FLAGS = "--memory", "1G"
MAKE = """
import tarn
for station in range(1000):
    tarn.create(f"obs/{'s' * 990}/{station}", (4,))
for day in range(30):
    tarn.create_tag('obs/', f'day{day}')
"""
old = Cluster(3, *FLAGS)
must("/usr/bin/python3", "-c", MAKE, env=old.env, limit=300)
must(TARN, "backup", "backups", env=old.env)
must(TARN, "backup", "backups", "--verify", env=old.env)
must(TARN, "restore", "backups", "obs/@day7", "--as", "control/", env=old.env)
old.down()
new = Cluster(3, *FLAGS)
restored = new.tarn("restore", "backups", limit=500)
count = int(must("/usr/bin/python3", "-c", "import tarn\nprint(len(tarn.names()))", env=new.env))
verdict(
    count == 31000,
    f"{count} of 31000 arrays came back: {(restored.stdout + restored.stderr)[-200:]}",
)
