"""Promised: `tarn rm ARRAY...` removes the arrays named, and none if one is absent
(program/files.md).
"""

from _files import Lab, read
from rig import verdict

lab = Lab()
lab.py('tarn.create("old", (2,))[:] = 1')
lab.python('import tarn; tarn.create("[old]", (2,))[:] = 2')
exported = lab.tarn("export", "[old]", "f.nc").returncode == 0 and [
    v[0] for v in read("f.nc").variables.values()
]
done = lab.tarn("rm", "[old]")
left = lab.py('print(*tarn.names(""))').split()
verdict(
    "old" in left and exported != [1],
    f"rm '[old]' exited {done.returncode} and left {left}; its export held {exported}, of [2.0]",
)
