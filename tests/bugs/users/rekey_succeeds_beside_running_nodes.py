"""`tarn rekey` refuses while any node may run. Then it replaces the keys where the nodes read them, and users' keys show as revoked."""

import os
import signal
import socket

from _shared_cluster import Shared
from rig import verdict

cluster = Shared(3)
ann = cluster.user("ann")
operators, nodes = cluster.dir / "client.key", cluster.dir / "node.key"
nodes.rename(real := cluster.top / "real.key")
nodes.symlink_to(real)
old = real.read_text()
if os.getuid() == 0 and open("/proc/self/uid_map").read().split()[2] != "1":
    os.chown(real, 54321, 54321)
owner = real.stat().st_uid
wrong = []


def expect_refusal(when, advice, *words):
    done = cluster.tarn("rekey", *words)
    if done.returncode == 0 or advice not in done.stderr or real.read_text() != old:
        wrong.append(f"{when}: {done.stdout}{done.stderr}")


operators.rename(aside := cluster.top / "aside.key")
expect_refusal("with no operator's key", "stop nodes 0-2")
aside.rename(operators)
cluster.stop_node(0), cluster.stop_node(1)
cluster.nodes[2].send_signal(signal.SIGSTOP)
expect_refusal("beside a paused node", "stop node 2", "--off", 2)
cluster.stop_node(2, signal.SIGKILL)
# A port whose queue is full is silent, as a machine that is cut off is.
with socket.create_server(("127.0.0.1", cluster.port + 2), backlog=0) as silent:
    with socket.create_connection(silent.getsockname()):
        expect_refusal("beside a silent machine", "--off 2")
        done = cluster.tarn("rekey", "--off", 2)
if done.returncode or real.read_text() == old or real.stat().st_uid != owner:
    wrong.append(f"the linked key was not replaced for its owner: {done.stderr}")
for node in range(3):
    cluster.start_node(node)
cluster.wait()
if "revoked" not in (listed := cluster.tarn("user", "list").stdout):
    wrong.append(listed)
if cluster.tarn("ls", env=ann).returncode == 0:
    wrong.append("Ann's old key works")
verdict(not wrong, f"these were wrong: {wrong}")
