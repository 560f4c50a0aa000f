"""On a shared cluster too, a computation imports a package once for each interpreter, not for each chunk."""

from _shared_cluster import Shared
from rig import SCRATCH, undecided, verdict

(SITE := SCRATCH / "site-packages").mkdir()
(SITE / "slow.py").write_text("import os\nFIRST = os.getpid()\ndef importer(): return FIRST\n")
JOB = f"""
import sys; sys.path.append('{SITE}')
import dask, slow, tarn
dask.config.set({{"tarn.may-differ": ["importer"]}})
print(len(set(dask.compute(*[dask.delayed(slow.importer)() for _ in range(40)], scheduler=tarn.scheduler))))
"""
cluster = Shared(3, "--allow-read", SITE)
done = cluster.python(JOB, env=cluster.user("ann"))
imports = int(done.stdout.strip() or undecided(done.stderr[-300:]))
verdict(imports <= 6, f"40 tasks had {imports} imports")
