"""Results can be combined after their own thread has removed their scratch arrays.

After another thread's or program's removal they conflict, unless they were loaded, as the error advises.
"""

from _user_script import script
from rig import TARN, Cluster, verdict

seen = script(
    Cluster(),
    f"TARN = '{TARN}'"
    + """
from concurrent.futures import ThreadPoolExecutor
pool = ThreadPoolExecutor(1)
def here(name): return xr.apply_ufunc(lambda v: np.asarray(v) * 2, tarn.open_dataarray(name))
def days(compute, remove):
    results = []
    for day in range(3):
        tarn.save(field(day), name := f"scratch{day}"); results.append(compute(name)); remove(name)
    try: return xr.concat(results, "day")[:, 0, 0, 0].values.tolist()
    except tarn.Conflict as error:
        assert ".load()" in str(error)
        return ["Conflict", xr.concat([one.load() for one in results], "day")[:, 0, 0, 0].values.tolist()]
say(own=days(here, tarn.remove), pool=days(lambda name: pool.submit(here, name).result(), tarn.remove),
    command=days(here, lambda name: subprocess.run([TARN, "rm", name], check=True)))
""",
)
refused = ["Conflict", [0, 2, 4]]
verdict(seen == {"own": [0, 2, 4], "pool": refused, "command": refused}, str(seen))
