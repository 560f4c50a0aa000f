"""A replacement that has no room or no right leaves the old array, and one that succeeds frees its room."""

from _lab import Lab, said
from rig import TARN, verdict

ADD = "import tarn; tarn.save(tarn.open_dataarray('tas') + 1, 'tas', mode='w')"
MEAN = "import tarn; print(tarn.open('tas').mean())"
lab = Lab()
ann, bob = lab.user("ann"), lab.user("bob")
ann.python("import tarn; tarn.create('tas', (8, 2**17))[...] = 1")
ann.must(TARN, "share", "tas", "bob", "--write")
lab.must(TARN, "user", "quota", "ann", "12M")
full, foreign = ann.python(ADD), bob.python(ADD)
if "quota" not in said(full, 999) or not foreign.returncode:
    verdict(False, f"without room: {said(full)}; without the right: {said(foreign)}")
lab.must(TARN, "user", "quota", "ann", "17M")
saves = [said(ann.python(ADD)) for _ in range(3)]
mean = said(bob.python(MEAN))
verdict(mean == "4.0", f"the mean is {mean} after {saves}")
