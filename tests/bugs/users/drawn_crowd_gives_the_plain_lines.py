"""Nightly runs of drawn classes and users print the reference's lines, under the random policy, in
short memory, while workers are killed and nodes pause. SEED draws another crowd."""

import os
import random
import signal
import time

from rig import BIN, SCRATCH, TARN, Cluster, must, signal_each, verdict

seed = int(os.environ.get("SEED", 1))
draw = random.Random(seed)
memory = draw.choice(["128M", "200M", "400M"])
cluster = Cluster(3, "--threads", draw.choice([1, 2]), "--memory", memory)
for user in "ann", "bob":
    must(TARN, "user", "key", user, "--to", SCRATCH / user, env=cluster.env)
    must(TARN, "user", "class", user, "reserved", env=cluster.env)
runs = []
for number in range(6):
    env = {
        "TARN_CLUSTER": str(SCRATCH / draw.choice(["ann", "bob"]) / "cluster.toml"),
        "TARN_CLASS": draw.choice(["reserved", "normal", "normal", "normal", "background"]),
        "TARN_POLICY": draw.choice(["random", "random", ""]),
        "TARN_THRESHOLDS": str(draw.randrange(1 << 30)),
        "TARN_WAIT": "300",
    }
    size = "--lat", 256, "--lon", 320, "--cycles", 3
    runs.append(cluster.start(BIN / "nightly", *size, "--name", f"run{number}", env=env))
for _ in range(4):
    time.sleep(draw.uniform(0.4, 1.2))
    node, workers = draw.randrange(3), cluster.workers()
    if draw.random() < 0.5 and workers:
        signal_each([draw.choice(workers)], signal.SIGKILL)
    else:
        cluster.signal(node, signal.SIGSTOP)
        time.sleep(draw.uniform(0.1, 0.8))
        cluster.signal(node, signal.SIGCONT)
lines = must(BIN / "nightly-reference", 256, 320, 3, 20, 1)
wrong = [said for said in (run.communicate() for run in runs) if said[0] != lines]
verdict(not wrong, f"with seed {seed} and --memory {memory}, the wrong runs were {wrong}")
