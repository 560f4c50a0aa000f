"""Tasks draw their own numbers from a generator within an installed package's object, or one that several tasks have passed on, or are refused."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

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
    return [or_refused(lambda: len(set(dask.compute(*draws, scheduler=one)))) for one in ("sync", tarn.scheduler)]
rng, draw = np.random.default_rng(1), dask.delayed(lambda held, _: held[0].random())
holders = [dask.delayed(lambda: [rng])() for _ in range(4)]
count = dask.delayed(len)(holders)
say(given=distinct([draw([rng], count) for _ in range(4)]), passed_on=distinct([draw(one, count) for one in holders]),
    installed=distinct([dask.delayed(noise.draw)() for _ in range(4)]))
""",
)
verdict(
    all(one in ([4, 4], [4, "refused"]) for one in seen.values()),
    f"distinct numbers of 4, [in the program, on the cluster]: {seen}",
)
