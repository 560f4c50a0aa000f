"""A local cluster that begins on the release before, whose programs are in OLD_BIN, and is then upgraded."""

import atexit
import os
import tempfile
from pathlib import Path

import rig
from rig import SCRATCH, Cluster, must, undecided

if "OLD_BIN" not in os.environ:
    undecided("OLD_BIN must name the folder that holds release 0.3.0's `tarn`")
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

    def program(self, source: str, name: str = "program") -> Path:
        name += "-old" if self.bin == OLD else "-new"
        (SCRATCH / f"{name}.cpp").write_text(source)
        must(self.bin / "tarn", "c++", f"{name}.cpp", "-O1", "-o", name, limit=600)
        return SCRATCH / name
