"""A plain `tarn::step` that follows a `step_async` reads a stale value, and if its function throws because of that, no Conflict says so.

Promise: docs/guarantees.md, promise 2, "A read gives the latest saved value. Every element operation, loop and step takes effect at
one instant between its call and its return". docs/reference/steps.md excuses only more conflicts, and only for "Steps from step_async".
What happens: another program sets ready(0) = 1 and exits. Afterwards this one calls tarn::step, which checks ready(0) and throws if it
is 0. It reads 0, and the program gets its own "not ready", which was true at no instant of the call. A loop's failure does the same.
Expected: the step reads 1. At the least it throws Conflict, as it does if its function returns.
How often: 3 of 3 runs of this case, and 15 of their 15 programs.
Cause (read, and the trigger predicted from it): begin_step in src/caller/library/steps.cpp lets any step join the chain of a save
that is under way, and so use a snapshot from before its call (Step::follows). Only Chain::save validates such a step's reads.
run_closure's handlers call Chain::abandon, which doesn't.
"""

# Open bug: expected to fail.

from _follower import outcomes
from rig import verdict

said = outcomes('if (ready(0) == 0) throw std::runtime_error("not ready"); field(0, 0) = 1;')
stale = said.count("threw: not ready")
verdict(
    all(line in ("returned", "Conflict") for line in said),
    f"{stale} of {len(said)} steps were told 'not ready' after another program had saved ready(0) = 1 and exited: {said}",
)
