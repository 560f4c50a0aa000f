"""A replacement drops no other program's write, even if nothing says where its values are from."""


from _user_script import script
from rig import Cluster, verdict

lost = script(
    Cluster(),
    """
from concurrent.futures import ThreadPoolExecutor
def elements(a, rival):
    values = tarn.open(a.name)[...]
    rival()
    return a.copy(data=values)
def thread(a, rival):
    values = ThreadPoolExecutor().submit(lambda: a.values + 0).result()
    rival()
    return a.copy(data=values)
def own_write(a, rival):
    values = a.values + 0
    tarn.open(a.name)[1] = 0
    rival()
    return a.copy(data=values)
def mixed(a, rival):
    values = a.values + 0
    rival()
    return a.compute().where(a.x > 0, values)
lost = []
for way in elements, thread, own_write, mixed:
    name = way.__name__
    result = way(tarn.save(xr.DataArray([0.0, 0], dims="x"), name), lambda: elsewhere(f"tarn.open({name!r})[0] = 9"))
    try: tarn.save(result, name, mode="w")
    except tarn.Conflict: pass
    if tarn.open(name)[0] != 9: lost.append(name)
say(lost=lost)
""",
)["lost"]
verdict(not lost, f"the write was lost by {lost}")
