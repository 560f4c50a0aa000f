"""A series in blocks of one float each, which take a page of disk, can't take a thousand times its owner's quota."""

from _lab import PYTHON, Lab, said
from rig import TARN, undecided, verdict

QUOTA = 100 << 10
lab = Lab()
ann = lab.user("ann")
lab.must(TARN, "user", "quota", "ann", QUOTA)
held = lambda: max(node["bytes_held"] for node in lab.status()["nodes"])
START = "import numpy, tarn; series = numpy.random.rand(20000).astype('f4'); "

ann.must(
    PYTHON,
    "-c",
    START + "tarn.create('control', (20000,), 'f4')[...] = series; tarn.remove('control')",
)
if held() > 10 * QUOTA:
    undecided(f"the control takes {held()} bytes")
done = ann.python(START + "tarn.create('series', (0,), 'f4', growing=True).append(series)")
verdict(
    held() < 20 * QUOTA,
    f"with a quota of 100 KiB, Ann's append ended with '{said(done)}', and a node holds {held() >> 10} KiB",
)
