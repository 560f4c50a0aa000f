"""A task computes with the option that its program has set in an installed package, or the computation fails."""

from _dask_script import script
from rig import undecided, verdict

seen = script(
    """
install("thermo", '''
unit = "K"
def set_unit(name):
    global unit
    unit = name
def freezing(): return 0.0 if unit == "degC" else 273.0
''')
import thermo
thermo.set_unit("degC")
formula = by_chunk(lambda chunk: chunk - thermo.freezing(), days(3))
say(saved=saved(formula), plain=formula.compute(scheduler="sync").values[:, 0].tolist())
"""
)
if seen["plain"] != [0, 1, 2]:
    undecided(f"the control gave {seen['plain']}")
verdict(
    seen["saved"] in (None, seen["plain"]),
    f"the cluster saved {seen['saved']}, and the program computes {seen['plain']}",
)
