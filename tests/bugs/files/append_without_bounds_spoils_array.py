"""An append of a file with no bounds for its times leaves an array that xarray can open."""

from _files import Lab, days, nc
from rig import verdict


def day(number, has_bounds):
    named = dict(bounds="edges") if has_bounds else {}
    edges = dict(edges=("time two", [[number, number + 1.0]], {})) if has_bounds else {}
    return nc(v=("time", [1.0], {}), time=days(number, calendar="noleap", **named), **edges)


lab = Lab()
lab.ok("import", "--append", day(10, True), "--var", "v", "--as", "v")
lab.tarn("import", "--append", day(11, False), "--var", "v", "--as", "v")
lab.ok("import", "--append", day(12, True), "--var", "v", "--as", "v")
done = lab.python(
    """import tarn
data = tarn.load(tarn.open_dataset("v"))
if "edges" in data.variables:
    for time, (start, _) in zip(data.time.values, data.edges.values):
        assert start == time or not hasattr(start, "year"), f"{time} begins at {start}" """
)
verdict(done.returncode == 0, (done.stderr.strip().splitlines() or ["it opens"])[-1])
