"""A suspended step keeps its snapshot while its groups move to added nodes, also if it is not the operator's."""

import signal
import time

from _nodes import free_ports, is_healthy, prepare, replicas, until
from _shared_cluster import Shared
from rig import TARN, must, program, undecided, verdict

OLD, NEW = "the old values", {3, 4, 5}
READER = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main() {
  auto a = tarn::open<std::int64_t, 1>(std::getenv("ARRAY"));
  try {
    tarn::step([&] {
      const std::int64_t first = a(0);
      std::cout << first << std::endl, std::cin.get();
      bool same = true;
      for (tarn::Index i = 0; i < 256 * 1024; i += 1024) same &= a(i) == first;
      std::cout << (same ? "the old values" : "other values") << std::endl;
    });
  } catch (const tarn::Error& error) {
    std::cout << error.what() << std::endl;
  }
}
"""
)
cluster = Shared(3)
envs = {"operator": {"ARRAY": "a"}, "ann": cluster.user("ann") | {"ARRAY": "b"}}
steps = {}
for who, env in envs.items():
    prepare(
        cluster,
        f"tarn.create('{env['ARRAY']}', (256 * 1024,), 'int64', block=(1024,))[...] = 1",
        env=env,
    )
    steps[who] = cluster.start(READER, env=env)
    steps[who].stdout.readline()
time.sleep(2)
for step in steps.values():
    step.send_signal(signal.SIGSTOP)
began, ports = time.monotonic(), free_ports()
for _ in NEW:
    must(TARN, "add", "--host", "127.0.0.1", "--port", next(ports), env=cluster.env)
for node in NEW:
    cluster.start_node(node)
if not until(lambda: NEW in replicas(cluster).values() and is_healthy(cluster), 90):
    undecided("no group moved wholly to the new nodes")
for env in envs.values():
    prepare(cluster, f"tarn.open('{env['ARRAY']}')[...] = 2", env=env)
time.sleep(8)
pause, said = time.monotonic() - began, {}
for who, step in steps.items():
    step.send_signal(signal.SIGCONT)
    said[who] = step.communicate("\n", timeout=100)[0].strip()
if said["operator"] != OLD:
    undecided(f"the operator's step: {said['operator']}")
verdict(
    said["ann"] == OLD,
    f"after {pause:.0f} s the operator's step has its snapshot, and ann's got: {said['ann']}",
)
