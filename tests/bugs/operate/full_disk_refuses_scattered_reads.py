"""On a full disk, a read of scattered points and a small reduction along an axis still work, however large the catalog."""

import time

from _lab import PYTHON, Lab, said, small_disk
from rig import run, verdict

disk = small_disk("size=400M")
lab = Lab(data=disk / "data")
lab.must(
    PYTHON,
    "-c",
    "import tarn\nfor k in range(20): tarn.create(f'x{k}', (100, 100), attrs={'history': 'x' * 20000})[...] = 1",
)
run("dd", "if=/dev/zero", f"of={disk}/other", "bs=64k")
time.sleep(2)
ask = lambda what: said(
    lab.python(
        f"import tarn, numpy as np; a = tarn.open('x1'); k = np.arange(300); print({what}.sum())",
        limit=45,
    )
)
points, axis = ask("a[k % 100, k * 7 % 97]"), ask("a.sum(0)")
verdict((points, axis) == ("300.0", "10000.0"), f"300 points: {points}; sum(0): {axis}")
