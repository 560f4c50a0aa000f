"""A task can copy and move files within its own temporary folder."""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(),
    """
import dask, shutil, tempfile
@dask.delayed
def attempt(change):
    with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
        open(one + "/a", "w").close()
        try: change(one + "/a", other + "/a")
        except OSError as error: return error.strerror
        return os.listdir(other)
say(**{f.__name__: attempt(f).compute(scheduler=tarn.scheduler) for f in (shutil.copyfile, shutil.copy, os.rename)})
""",
)
verdict(all(one == ["a"] for one in seen.values()), str(seen))
