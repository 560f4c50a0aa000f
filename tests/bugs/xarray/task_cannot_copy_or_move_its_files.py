"""A task can copy and move files within its own temporary folder."""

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
        change(one + "/a", other + "/a")
        return os.listdir(other)
def outcome(change):
    try: return attempt(change).compute(scheduler=tarn.scheduler)
    except PermissionError: return "refused"
say(**{f.__name__: outcome(f) for f in (shutil.copyfile, shutil.copy, os.rename)})
""",
)
verdict(all(one == ["a"] for one in seen.values()), str(seen))
