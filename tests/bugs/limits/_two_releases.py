"""A cluster that begins on the release before, whose `bin` folder OLD_BIN names, and is then upgraded."""

import atexit
import os
import tempfile
import time
from pathlib import Path

from rig import SCRATCH, TARN, Cluster, must, undecided

if "OLD_BIN" not in os.environ:
    undecided("set OLD_BIN to the bin folder of release 0.5.0")
OLD_BIN = Path(os.environ["OLD_BIN"]).resolve()
OLD_TARN = OLD_BIN / "tarn"


def old_program(source: str, name: str = "old") -> Path:
    (SCRATCH / f"{name}.cpp").write_text(source)
    must(OLD_TARN, "c++", f"{name}.cpp", "-o", name, limit=600)
    return SCRATCH / name


class OldCluster(Cluster):
    """`command` and `env` are those of the release that it runs now."""

    def __init__(self) -> None:
        self.dir = Path(tempfile.mkdtemp(dir=SCRATCH)) / "cluster"
        self.command = OLD_TARN
        self.env = {
            "TARN_CLUSTER": str(self.dir / "cluster.toml"),
            "PYTHONPATH": f"{OLD_BIN}/../lib/python",
        }
        atexit.register(self.down)
        self.must("up", "--nodes", 3, "--threads", 1, "--memory", "256M", "--dir", self.dir)

    def must(self, *words: object) -> str:
        return must(self.command, *words, env=self.env)

    def down(self) -> None:
        self.run(self.command, "down", "--dir", self.dir)

    def upgrade(self) -> None:
        """As the changelog says."""
        time.sleep(5)
        self.down()
        self.command = TARN
        self.env["PYTHONPATH"] = f"{TARN.parent}/../lib/python:{TARN.parent}/../python"
        self.must("up", "--dir", self.dir)
