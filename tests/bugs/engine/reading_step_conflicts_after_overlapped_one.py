"""An unnamed step that only reads gets the latest value and doesn't conflict, also just after a `step_async`."""

from _follower import outcomes
from rig import verdict

said = outcomes('if (ready(0) == 0) std::puts("read the old value,");')
verdict(
    set(said) == {"returned"},
    f"{len(said) - said.count('returned')} of {len(said)} steps that only read did not simply return: {said}",
)
