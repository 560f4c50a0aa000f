"""Promise: "Any Error but OutcomeUnknown means that nothing was written" (guarantees.md); an append "is all or nothing" (program/growing.md).
"""

from _files import Lab, days, nc
from rig import TARN, undecided, verdict

lab = Lab()
saw = lab.py(
    f"""
import subprocess
for k in range(10):
    feed = subprocess.Popen(["{TARN}", "import", "--append", "{nc(v=("time", [1.0], {}), time=days(0))}", "--var", "v", "--as", "inbox"],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while True:
        ended = feed.poll() is not None
        try:
            tarn.rename("inbox", f"done{{k}}")
            print("saved" if feed.wait() == 0 else "saved-but-failed")
            break
        except tarn.Error:
            if ended:
                print("unsaved")
                break
"""
).split()
if "unsaved" in saw:
    undecided(f"{saw}")
verdict(
    "saved-but-failed" not in saw,
    f"{saw.count('saved-but-failed')} of 10 imports were saved, and exited 1",
)
