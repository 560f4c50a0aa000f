"""A plain, unnamed step that only reads throws Conflict, though nobody writes anything while it runs.

Promise: docs/program/steps.md, "Assignments and increments alone don't conflict, and neither does an unnamed step that only reads".
docs/reference/steps.md#conflicts lists the exceptions, and says that only "Steps from step_async" share a snapshot.
What happens: the step follows a step_async whose save is under way. Another program wrote an element, and exited, before the step was
called. The step reads the old value, and throws Conflict.
Expected: it reads the new value, and returns.
How often: 3 of 3 runs of this case, and 15 of their 15 programs.
Cause (read, and the trigger predicted from it): begin_step in src/caller/library/steps.cpp lets a plain step join the chain, although
tarn::step waits for the earlier saves anyway before it returns.
"""

# Open bug: expected to fail.

from _follower import outcomes
from rig import verdict

said = outcomes('if (ready(0) == 0) std::puts("read the old value,");')
verdict(
    set(said) == {"returned"},
    f"{len(said) - said.count('returned')} of {len(said)} steps that only read did not simply return: {said}",
)
