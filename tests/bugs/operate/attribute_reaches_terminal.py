"""One user's attributes stay text in another's terminal, and forge no lines of a listing."""


from _lab import Lab
from rig import TARN, verdict

lab = Lab()
ann = lab.user("ann")
ann.python(
    r"import tarn; tarn.create('scratch/a', (10,), attrs={'units': 'K\nbob/results  float64  10\x1b[7m'})"
)
listing = lab.must(TARN, "ls", "scratch/")
shown = listing + lab.tarn("stats", "scratch/a").stdout
verdict(
    "\x1b" not in shown and len(listing.splitlines()) <= 1,
    f"the operator's `tarn ls scratch/` printed {listing!r}",
)
