"""Ctrl-C in `tarn.save` or `tarn.step` is raised though the cluster doesn't answer."""

import signal
import time

from rig import Cluster, signal_each, undecided, verdict

SOURCE = """
import signal, sys, time, dask.array, tarn
signal.signal(signal.SIGINT, signal.default_int_handler)
kind = sys.argv[1]
tarn.create(kind, (64, 64), dims=("y", "x"))
a = tarn.open_dataarray(kind)
def pause(): print("ready", flush=True); input()
def night(): tarn.save(a + 1, kind + "-1"); pause(); tarn.save(a + 2, kind + "-2")
def slow(block): time.sleep(3); return block
try:
    if kind == "sum": pause(); tarn.open(kind).sum()
    if kind == "step": tarn.step(night)
    if kind == "save": pause(); tarn.save(a.copy(data=a.chunk().data.map_blocks(slow, meta=a.values)), "result")
except KeyboardInterrupt:
    print(time.monotonic(), flush=True)
"""
cluster, took = Cluster(3), {}
nodes = [cluster.pid(node) for node in range(3)]
for kind in "sum", "step", "save":
    child = cluster.start("/usr/bin/python3", "-c", SOURCE, kind, env={"TARN_WAIT": "6"})
    if child.stdout.readline() != "ready\n":
        undecided(child.stderr.read()[-300:])
    if kind != "save":
        signal_each(nodes, signal.SIGSTOP)
    print(file=child.stdin, flush=True)
    time.sleep(1.5 if kind == "save" else 0)
    signal_each(nodes, signal.SIGSTOP)
    time.sleep(0.3)
    sent = time.monotonic()
    child.send_signal(signal.SIGINT)
    took[kind] = round(float(child.stdout.readline() or "inf") - sent, 2)
    child.kill()
    signal_each(nodes, signal.SIGCONT)
verdict(max(took.values()) < 3, f"seconds from Ctrl-C to KeyboardInterrupt: {took}")
