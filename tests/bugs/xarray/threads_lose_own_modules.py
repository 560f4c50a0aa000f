"""When threads compute at once, the user's modules are sent with the tasks of each."""

from _user_script import script
from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "code").mkdir()
(SCRATCH / "code/model.py").write_text("FACTOR = 1\ndef scaled(x): return x * FACTOR\n")
seen = script(
    Cluster(),
    """
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, os.getcwd())
import model
model.FACTOR = 3
tas = tarn.save(field(5.0, 40), "tas").chunk({"time": 1})
result = xr.apply_ufunc(model.scaled, tas, dask="parallelized", output_dtypes=[float]).mean()
end = time.time() + 40
def mean(_):
    try:
        return str(float(result))
    except Exception as error:
        return repr(error)[:60]
control, threads = Counter(map(mean, range(5))), Counter()
while time.time() < end and len(threads) < 2:
    with ThreadPoolExecutor(6) as pool:
        threads.update(pool.map(mean, range(6)))
say(control=control, threads=threads)
""",
    cwd=SCRATCH / "code",
)
if list(seen["control"]) != ["15.0"]:
    undecided(str(seen))
verdict(
    list(seen["threads"]) == ["15.0"],
    f"each mean should be 15, and the threads got {seen['threads']}",
)
