"""A variable of five axes is exported with five, though a coordinate was set while its stacked axis had another name."""

import numpy as np
from _files import Lab, nc
from rig import undecided, verdict

lab = Lab()
out, said = lab.imported(nc(v=("member time z y x", np.ones((2, 3, 1, 1, 2)), {})))
if out is None or out["v"].ndim != 5:
    undecided(f"the control failed: {said}")
lab.ok("set", "v", "dimensions=run,z,y,x")
lab.ok("set", "v", "--coordinate", "x", "--values", "1,2")
lab.ok("set", "v", "dimensions=member*time,z,y,x")
axes = lab.exported("v")["v"].dimensions
verdict(len(axes) == 5, f"the export has the axes {axes}")
