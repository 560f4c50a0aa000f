"""Nodes that can't write beside their cluster.toml, as under systemd, found a cluster once, and are restored.

It follows docs/operate/machines.md and failures.md. The nodes get only cluster.toml and node.key.
"""

import atexit
import json
import random
import shutil
import subprocess
from pathlib import Path

from _lab import free_port, until
from rig import BIN, SCRATCH, TARN, must, run, verdict

hosts = [f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}.{k}" for k in (1, 2, 3)]
env = {
    "TARN_CLUSTER": str(SCRATCH / "setup/cluster.toml"),
    "PYTHONPATH": f"{BIN}/../lib/python:{BIN}/../python",
}
nodes: list[subprocess.Popen] = []


def install() -> None:
    for name in ("cluster.toml", "node.key"):
        shutil.copy(f"setup/{name}", "etc")


def stop() -> None:
    while nodes:
        node = nodes.pop()
        node.kill()
        node.wait()


def start(data: str) -> None:
    stop()
    for k in "012":
        log = Path(f"node-{k}.log")
        words = ["--cluster", "etc/cluster.toml", "--id", k, "--dir", f"{data}/{k}", "--one-user"]
        nodes.append(subprocess.Popen([TARN, "node", *words], stderr=log.open("w")))
        until(lambda: "serves on port" in log.read_text() or nodes[-1].poll() is not None, 30)


def serves() -> bool:
    return json.loads(must(TARN, "status", "--json", env=env))["serving"]


def expect_to_wait(reason: str) -> None:
    if not until(lambda: reason in must(TARN, "status", env=env), 30) or until(serves, 1):
        verdict(False, f"it should say '{reason}', and says: {must(TARN, 'status', env=env)}")


def python(source: str) -> str:
    return must("/usr/bin/python3", "-c", "import tarn\n" + source, env=env).strip()


def adopt(node: int, folder: int) -> subprocess.CompletedProcess:
    words = ["--cluster", "etc/cluster.toml", "--id", node, "--node-dir", f"backup/{folder}"]
    return run(TARN, "restore", "--adopt", *words)


atexit.register(stop)
size = ("--threads", 1, "--memory", "256M")
must(TARN, "init", "--dir", "setup", "--port", free_port(hosts), *size, *hosts)
Path("etc").mkdir()
install()
start("data")
if not serves():
    verdict(False, "the first `tarn status` did not found the cluster")
python("tarn.create('a', (9,))[...] = 1")
stop()
must("cp", "-a", "data", "backup")

start("unmounted")
expect_to_wait("founded only once")
start("data")
python("tarn.open('a')[...] = 2")
if run(TARN, "restore", "--adopt", env=env).returncode == 0:
    verdict(False, "the keys of a running cluster were replaced")
start("backup")
expect_to_wait("are copies")
stop()

if "not a new key" not in adopt(0, 0).stderr:
    verdict(False, "a copy was adopted for the old keys")
keys = {file.name: file.read_text() for file in Path("setup").glob("*.key")}
must(TARN, "restore", "--adopt", env=env)
if keys != {file.name: file.read_text() for file in Path("setup/old-keys-1").iterdir()}:
    verdict(False, "the old keys were not kept")
install()
start("data")
if any(node.poll() is None for node in nodes):
    verdict(False, "a store that was not adopted runs with the new key")
if "holds the data of node-1" not in adopt(0, 1).stderr:
    verdict(False, "another node's folder was adopted")
for k in range(3):
    if (done := adopt(k, k)).returncode:
        verdict(False, done.stderr)
start("backup")
found = python("print(tarn.open('a')[...].sum())")
files = sorted(file.name for file in Path("etc").iterdir())
verdict(
    found == "9.0" and files == ["cluster.toml", "node.key"],
    f"the backup's nine ones sum to {found}, and the nodes' settings are {files}",
)
