"""Loading a pickle from before an edit ends no handle on the array, though another program has since extended it."""

import numpy as np
from _files import Lab, days, nc
from rig import TARN, verdict

lab = Lab()
day = lambda k: nc(v=("time x", np.ones((1, 3)), {}), time=days(k))


def outcome(name, edit):
    lab.ok("import", "--append", day(0), "--var", "v", "--as", name)
    return lab.py(
        f"""
import pickle, subprocess
command = lambda *words: subprocess.run(["{TARN}", *words], check=True, capture_output=True)
sent = pickle.dumps(tarn.open("{name}"))
if {edit}: command("set", "{name}", "note=checked")
v = tarn.open("{name}")
command("import", "--append", "{day(1)}", "--var", "v", "--as", "{name}")
pickle.loads(sent)
try: print(v[...].sum())
except tarn.Error as error: print(error)
"""
    )


plain, edited = outcome("a", False), outcome("b", True)
verdict(plain == edited == "3.0", f"with no edit: {plain}; with one: {edited}")
