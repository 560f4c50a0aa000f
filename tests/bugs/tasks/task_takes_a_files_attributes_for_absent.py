"""A task sees a file's extended attributes, or the computation fails."""

import os

from _dask_script import script
from rig import SCRATCH, undecided, verdict

(SCRATCH / "gauge.txt").write_text("5")
try:
    os.setxattr(SCRATCH / "gauge.txt", "user.suspect", b"1")
except OSError as error:
    undecided(f"this file system has no extended attributes: {error}")
seen = script(
    """
import errno
path = os.path.abspath("gauge.txt")
def corrected(chunk):
    try:
        marks = os.listxattr(path)
    except OSError as error:
        if error.errno != errno.EOPNOTSUPP:
            raise
        marks = []
    return chunk if "user.suspect" in marks else chunk + float(open(path).read())
formula = by_chunk(corrected, days(3))
say(saved=saved(formula), plain=formula.compute(scheduler="sync").values[:, 0].tolist())
"""
)
if seen["plain"] != [0, 1, 2]:
    undecided(f"the control gave {seen['plain']}")
verdict(
    seen["saved"] in (None, seen["plain"]),
    f"the cluster saved {seen['saved']}, and the program computes {seen['plain']}",
)
