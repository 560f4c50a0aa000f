"""A task reads the user's `~/.modelrc`, or the computation fails."""

from _dask_script import script
from rig import SCRATCH, undecided, verdict

(SCRATCH / "home").mkdir()
for name in ".modelrc", "modelrc":
    (SCRATCH / "home" / name).write_text("[model]\ngain = 10\n")
seen = script(
    """
import configparser
def scaled(name):
    def scale(chunk):
        settings = configparser.ConfigParser()
        settings.read(os.path.expanduser("~/" + name))
        return chunk * settings.getfloat("model", "gain", fallback=1)
    return by_chunk(scale, field)
field = days(3)
say(dotted=saved(scaled(".modelrc")), control=saved(scaled("modelrc")), plain=scaled(".modelrc").compute(scheduler="sync").values[:, 0].tolist())
""",
    env={"HOME": str(SCRATCH / "home")},
)
if seen["plain"] != [0, 10, 20] or seen["control"] not in (None, seen["plain"]):
    undecided(f"the controls gave {seen}")
verdict(
    seen["dotted"] in (None, seen["plain"]),
    f"the cluster saved {seen['dotted']}, and the program computes {seen['plain']}",
)
