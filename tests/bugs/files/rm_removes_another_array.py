"""`tarn rm '[old]'` removes the array `old`, and leaves `[old]`.

Promise: `tarn rm ARRAY...` removes the arrays named, and none if one is absent (program/files.md).
Happens: an argument in square brackets is taken for a list, so other arrays are removed, with exit status 0. A user who hopes
that `tarn rm '[ab]'` is a pattern loses the array `ab`. `tarn export '[old]' f.nc` writes the wrong array in the same way.
Expected: a name is taken as it is, or is refused.
How often: always, for such names.
Cause: CLI11 splits "[a,b]" for options that are vectors: files/programs/inspect.cpp define_rm(), and transfer.cpp.
"""

# Open bug: expected to fail.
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
