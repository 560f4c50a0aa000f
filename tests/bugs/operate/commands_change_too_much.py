"""A command that is refused changes nothing, and commands that rewrite cluster.toml don't undo each other's changes, or an edit."""

import re

from _lab import PYTHON, Lab, said
from rig import TARN, run, verdict

wrong = []
made = run(
    TARN,
    "init",
    "--dir",
    "new",
    "--threads",
    1,
    "--memory",
    "1G",
    "--nodes-per-host",
    3,
    "127.0.0.1:7400",
)
if made.returncode == 0 or "--port" not in made.stderr:
    wrong.append(f"init of HOST:PORT: {said(made)}")

lab = Lab(4)
file = lab.setup / "cluster.toml"
lab.user("bob")
lab.must(PYTHON, "-c", "import tarn; tarn.create('a', (10,))")
if lab.tarn("share", "a", "bob", "nobody").returncode == 0 or "bob" in lab.must(TARN, "share", "a"):
    wrong.append("a share with an unknown user was made in part")

# The drain waits while the only node that can take its replicas is stopped.
lab.stop_node(3)
draining = lab.start(TARN, "drain", 0)
draining.stdout.readline()
file.write_text(file.read_text().replace("threads = 1", "threads = 2"))
lab.start_node(3)
if draining.wait(timeout=120) != 0 or "threads = 2" not in file.read_text():
    wrong.append("a drain undid an edit that was made while it ran")

adding = [lab.start(TARN, "add", "--host", lab.host(4), "--port", 20000 + k) for k in range(8)]
codes = [command.wait(timeout=120) for command in adding]
listed = re.findall(rf'host = "{lab.host(4)}"', file.read_text())
if any(codes) or len(listed) != 8:
    wrong.append(f"8 adds at once exited with {codes}, and the file lists {len(listed)} of them")

added = lab.tarn("add", "--host", f"{lab.host(5)}:7400")
if added.returncode == 0 or "--port" not in added.stderr:
    wrong.append(f"add of HOST:PORT: {said(added)}")
verdict(not wrong, "; ".join(wrong) or "each was refused whole, or kept the others' changes")
