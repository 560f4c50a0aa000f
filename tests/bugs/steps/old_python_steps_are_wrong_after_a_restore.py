"""Python steps that 1938d077 saved must be neither repeated nor wrongly skipped after a restore by name. It needs OLD_BIN."""

# Open bug: expected to fail.

import atexit
import os
import tempfile
from pathlib import Path

import rig
from rig import SCRATCH, Cluster, must, undecided, verdict

if "OLD_BIN" not in os.environ:
    undecided("OLD_BIN must name the folder that holds 1938d077's `tarn`")
OLD = Path(os.environ["OLD_BIN"]).resolve()


class Upgraded(Cluster):
    def __init__(self, nodes: int = 3, *flags: object, bin: Path = OLD) -> None:
        self.dir = Path(tempfile.mkdtemp(dir=SCRATCH)) / "cluster"
        self.use(bin)
        atexit.register(self.down)
        self.up("--nodes", nodes, *(flags or ("--threads", 2, "--memory", "256M")))

    def use(self, bin: Path) -> None:
        self.bin = bin
        self.env = {
            "TARN_CLUSTER": str(self.dir / "cluster.toml"),
            "PYTHONPATH": f"{bin}/../lib/python:{bin}/../python",
        }

    def up(self, *flags: object) -> None:
        must(self.bin / "tarn", "up", "--dir", self.dir, *flags)

    def tarn(self, *words: object, **options):
        return self.run(self.bin / "tarn", *words, **options)

    def upgrade(self) -> None:
        """The changelog's steps."""
        must(self.bin / "tarn", "down", "--dir", self.dir)
        self.use(rig.BIN)
        self.up()


CONTROL = "CONTROL" in os.environ
JOB = """
import tarn, xarray as xr
if not tarn.names("total"): tarn.save(xr.DataArray([0]), "total")
for day in range(%d):
    tarn.step(lambda: tarn.save(tarn.open_dataarray("total") + 1, "total", mode="w"), name=f"night{day}")
print(tarn.open("total")[0])
"""


def job(cluster: Cluster, days: int) -> str:
    done = cluster.python(JOB % days)
    return (
        "refused"
        if "saved before" in done.stderr
        else done.stdout.strip() or undecided(done.stderr)
    )


same = Upgraded(bin=rig.BIN if CONTROL else OLD)
job(same, 2)
must(same.bin / "tarn", "backup", "backups", env=same.env)
job(same, 4)
same.upgrade()
must(rig.TARN, "backup", "backups", env=same.env)
new = Cluster()
must(rig.TARN, "restore", "backups", "total", env=new.env)
must(rig.TARN, "rm", "total", env=same.env)
must(rig.TARN, "restore", "backups", "total", "--backup", 1, env=same.env)
seen = [job(same, 5), job(new, 5)]
verdict(
    set(seen) <= {"5", "refused"},
    f"five nights total {seen[0]} in the same cluster, and {seen[1]} in a new one",
)
