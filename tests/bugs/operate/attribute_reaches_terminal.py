"""One user's attribute goes to the operator's terminal as it is, with escape sequences and new lines.

Promise: none in words; but arrays' and programs' names are kept free of control characters for this reason (docs/internals/catalog.md,
docs/operate/monitoring.md), and an array is private (docs/operate/users.md).
What happens: the `units` of Ann's private array hold a new line and an escape sequence. The operator's `tarn ls` prints both, so it
shows a row for an array that doesn't exist, and a script that reads its first column acts on a name that Ann chose. `tarn stats`
does the same with `units` and `dimensions`.
Expected: control characters are escaped or replaced on output, or refused when they are set.
How often: always.
Cause: src/files/programs/inspect.cpp, print_list and print_statistics.
"""

# Open bug: expected to fail.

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
