"""Tasks run the version of a package that their program has imported, or are refused. Others still run."""

from _tasks import check

check(
    """
import importlib

def seen(function):
    try:
        return set(each(function, days).values.flat)
    except RuntimeError as error:
        return "refused" if "start your program again" in str(error) else str(error)

days = in_days(np.ones((6, 8)))
install("model", "def scaled(chunk): return chunk * 2")
import model
install("model", "def scaled(chunk): return chunk * 30")
old = [seen(model.scaled), seen(lambda chunk: __import__("model").scaled(chunk))]
others = seen(lambda chunk: chunk * 4)
reloaded = seen(importlib.reload(model).scaled)
is_right = all(one in ({2}, "refused") for one in old) and (others, reloaded) == ({4}, {30})
(right if is_right else bug)(f"it gave {old}, other tasks {others}, and after a reload {reloaded}")
"""
)
