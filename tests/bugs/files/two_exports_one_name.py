"""Only `--overwrite` replaces a file (program/files.md)."""

from _files import Lab, around_naming, read
from rig import TARN, verdict

lab = Lab()
lab.py('for k in 1, 2: tarn.create(f"run{k}/v", (2,))[:] = k')
slow = around_naming(before="sleep(2)")
exports = [lab.start(TARN, "export", f"run{k}/v", "result.nc", env=slow) for k in (1, 2)]
codes = [export.wait(60) for export in exports]
held = read("result.nc")["v"][0]
verdict(
    codes.count(0) == 1 and held == codes.index(0) + 1,
    f"the exports exited {codes}, and the file holds run {held:.0f}",
)
