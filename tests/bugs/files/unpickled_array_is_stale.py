"""An array that is unpickled has coordinates and attributes no older than it had when pickled."""

from _files import Lab
from rig import TARN, verdict

lab = Lab()
lab.py('tarn.create("v", 3, dims=["x"])')
lab.ok("set", "v", "--coordinate", "x", "--values", "1,2,3")
said = lab.py(
    f"""
import pickle, subprocess, sys
earlier = tarn.open("v")  # As a worker keeps from an earlier task.
subprocess.run(["{TARN}", "set", "v", "units=K"], check=True)
subprocess.run(["{TARN}", "set", "v", "--coordinate", "x", "--values", "4,5,6"], check=True)
sent = subprocess.check_output([sys.executable, "-c", "import pickle, sys, tarn; pickle.dump(tarn.open('v'), sys.stdout.buffer)"])
v = pickle.loads(sent)
print(v.coords["x"].tolist(), dict(v.attrs))
"""
)
verdict(
    said == "[4, 5, 6] {'units': 'K'}",
    f"pickled with x = 4, 5, 6 and units, and unpickled with {said}",
)
