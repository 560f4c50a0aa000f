"""Runs a user's script on a cluster, and gives the JSON that it prints last."""

import json
import os
from typing import Any

from rig import SCRATCH, Cluster, undecided

PYTHON = os.environ.get("PYTHON", "/usr/bin/python3")
HEAD = """
import atexit, json, os, random, subprocess, sys, time
import numpy as np, pandas as pd, xarray as xr
import tarn

def field(value=1.0, times=4):
    coords = {"time": pd.date_range("2000-01-01", periods=times)}
    return xr.DataArray(np.full((times, 30, 40), value), dims=("time", "lat", "lon"), coords=coords)

def say(**seen):
    print(json.dumps(seen))

def or_refused(work):
    "Where a task may differ from its program, Tarn may refuse, if it names the change to make."
    try:
        return work()
    except RuntimeError as error:
        if "pass them to the task" in str(error):
            return "refused"
        raise

def start_writer(name):
    "Another program, which gives all the elements 1, then 2 and so on, each in one write."
    text = f"import tarn,time\\na=tarn.open({name!r})\\nfor k in range(1,5000):\\n a[...]=k\\n if k==1: print(flush=True)\\n time.sleep(.005)"
    writer = subprocess.Popen([sys.executable, "-c", text], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    atexit.register(writer.kill)
    writer.stdout.readline()
    return writer

def elsewhere(text):
    "Runs another program to its end."
    subprocess.run([sys.executable, "-c", "import numpy as np, tarn\\n" + text], check=True)

def start(text):
    "Starts another program, and returns once that has printed a line."
    other = subprocess.Popen([sys.executable, "-c", "import time, numpy as np, tarn\\n" + text], stdout=subprocess.PIPE)
    atexit.register(other.kill)
    assert other.stdout.readline()
    return other
"""


def script(cluster: Cluster, text: str, **options: Any) -> Any:
    (SCRATCH / "script.py").write_text(HEAD + text)
    done = cluster.run(PYTHON, SCRATCH / "script.py", **options)
    if done.returncode:
        undecided(f"the script exited {done.returncode}: {done.stderr[-400:]}")
    return json.loads(done.stdout.splitlines()[-1])
