"""A step that follows a `step_async` doesn't throw because of a value that another program had replaced before its call."""

from _follower import outcomes
from rig import verdict

said = outcomes('if (ready(0) == 0) throw std::runtime_error("not ready"); field(0, 0) = 1;')
stale = said.count("threw: not ready")
verdict(
    all(line in ("returned", "Conflict") for line in said),
    f"{stale} of {len(said)} steps were told 'not ready' after another program had saved ready(0) = 1 and exited: {said}",
)
