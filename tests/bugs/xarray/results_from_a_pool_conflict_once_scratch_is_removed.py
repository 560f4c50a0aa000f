"""Results can be combined after another thread or program has removed their scratch arrays."""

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
    except tarn.Conflict: return "Conflict"
say(control=days(here, tarn.remove), pool=days(lambda name: pool.submit(here, name).result(), tarn.remove),
    command=days(here, lambda name: subprocess.run([TARN, "rm", name], check=True)))
""",
)
verdict(all(one == [0, 2, 4] for one in seen.values()), str(seen))
