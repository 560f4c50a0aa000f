"""A node on an old disk catches up, though all its peers have been replaced and one of them was never stopped."""

from _network import PORT, Machines, address

import os
import shutil
import time

from rig import TARN, must, verdict


def whole(now):
    is_up = all(node["state"] == "up" for node in now["nodes"])
    return now["serving"] and not now["nodes_leaving"] and is_up


cluster = Machines(3)
cluster.python("import tarn\ntarn.create('a', (64, 1024), 'int64', block=(1, 1024))[...] = 1")
cluster.kill_node(0)
must("cp", "-a", "node-0", "backup")
cluster.start_node(0)
cluster.wait_until(whole)
for new, old in ((3, 1), (4, 2), (5, 3)):
    cluster.add_machine(new)
    must(TARN, "add", "--host", address(new), "--port", PORT, "--replace", old, env=cluster.env)
    cluster.start_node(new)
    cluster.wait_until(whole)
    if old != 1:
        cluster.kill_node(old)
cluster.python("import tarn\ntarn.open('a')[...] = 2")
cluster.kill_node(0)
shutil.rmtree("node-0")
os.rename("backup", "node-0")
cluster.start_node(0)
end = time.monotonic() + 60
while not whole(now := cluster.status()) and time.monotonic() < end:
    time.sleep(0.5)
if not whole(now):
    verdict(False, f"the nodes are {[node['state'] for node in now['nodes']]}")
cluster.kill_node(4)
total = cluster.python("import tarn\nprint(tarn.open('a')[...].sum())")
verdict(total.stdout.strip() == str(2 * 64 * 1024), f"the sum is {total.stdout}{total.stderr}")
