"""Tasks draw their own numbers from a generator within an installed package's object, or one that several tasks have passed on."""

from _user_script import script
from rig import SCRATCH, Cluster, undecided, verdict

(site := SCRATCH / "site-packages").mkdir()
(site / "noise.py").write_text(
    "import random\nstate = {'own': random.Random(1)}\ndef draw(): return state['own'].random()\n"
)
seen = script(
    Cluster(),
    f"import sys; sys.path.append({str(site)!r})"
    + """
import dask, noise
def distinct(draws):
    return [len(set(dask.compute(*draws, scheduler=one))) for one in ("sync", tarn.scheduler)]
rng, draw = np.random.default_rng(1), dask.delayed(lambda held, _: held[0].random())
holders = [dask.delayed(lambda: [rng])() for _ in range(4)]
count = dask.delayed(len)(holders)
say(control=distinct([draw([rng], count) for _ in range(4)]), passed_on=distinct([draw(one, count) for one in holders]),
    installed=or_refused(lambda: distinct([dask.delayed(noise.draw)() for _ in range(4)])))
""",
)
if seen["control"] != [4, 4]:
    undecided(str(seen))
verdict(
    seen["passed_on"] == [4, 4] and seen["installed"] in ([4, 4], "refused"),
    f"distinct numbers of 4, [in the program, on the cluster]: {seen}",
)
