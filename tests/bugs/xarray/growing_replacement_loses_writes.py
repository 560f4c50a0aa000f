"""Replacing an array by a formula of itself, with `append_dim`, loses none of another program's
increments.
"""

from _counting import judge

judge(
    """
say(control=trial("plain", field(0.0), lambda a, name: tarn.save(a + 0, name, mode="w")),
    trigger=trial("tas", field(0.0), lambda a, name: tarn.save(a + 0, name, mode="w", append_dim="time")))
"""
)
