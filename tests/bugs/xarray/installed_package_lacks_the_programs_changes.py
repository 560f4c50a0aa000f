"""As the reference says, a task imports an installed package afresh, and gets any other module with the program's changes.

A function whose result then differs from the program's is refused, unless it is meant to differ.
"""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(SITE := SCRATCH / "site-packages").mkdir()
for file in SITE / "installed.py", SCRATCH / "own.py":
    file.write_text("SCALE = 1\ndef scale(): return SCALE\n")
seen = script(
    Cluster(),
    f"sys.path.append({str(SITE)!r})"
    + """
import dask, installed, own
installed.SCALE = own.SCALE = 2
def setting():
    installed.SCALE = 3
    return installed.scale()
def results():
    return dask.compute(*(dask.delayed(one)() for one in (installed.scale, own.scale, setting)), scheduler=tarn.scheduler)
try: first = results()
except RuntimeError as error: first = str(error).split()[0]
dask.config.set({"tarn.may-differ": ["scale"]})
say(seen=[first, *results()])
""",
)["seen"]
verdict(
    seen == ["scale", 1, 2, 3],
    f"the refused function, and then installed, not installed, and set within the task: {seen}",
)
