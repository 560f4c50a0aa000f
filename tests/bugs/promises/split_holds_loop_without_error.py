"""When the nodes are cut into two sides, a loop gives no answer for five minutes, though the program reaches both and every group serves.

Promise (D1, D2, D5): no error "while every block has a caught-up majority", with the limit that "a cut that leaves two sides which each have some groups'
majorities fails loops that need both" (docs/guarantees.md). Even a lost majority is only "a delay of up to 30 s for an element, and 60 s more for a loop"
(docs/program/errors.md).
What happens: element operations go on, with waits under 1 s. A loop over 40 elements waits. In a longer run it failed after about 300 s, with
"gave up after 13 tries: cannot reach node 2", a node that the program did reach.
Expected: within 95 s it has ended, rightly or with an error.
How often: every run.
Cause: probably FaultRun::note_try (src/caller/loops/fault_run.hpp): a try that only waited out its patience, and then blames another node than the
last one did, counts as progress, up to 50 times. Chain::recover doubles the patience meanwhile.
"""

# Open bug: expected to fail.

from _machines import Machines, told  # isort: skip

import rig

cluster = Machines(4)
between = [(a, b) for a in (0, 1) for b in (2, 3)]
waits, errors = cluster.measure(
    lambda: cluster.cut(between), lambda: cluster.cut(between, lost=False), 100
)
rig.verdict(max(waits.values()) < 95, told(waits, errors))
