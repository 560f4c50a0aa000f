"""Two exports to one new name both succeed, and one's file is gone.

Promise: only `--overwrite` replaces a file (program/files.md).
Happens: each sees that the name is free, and then renames its draft. The case makes a rename take two seconds, as a slow file
server may. The later one replaces the earlier, which has exited 0.
Expected: exactly one succeeds, and the file is that one's.
How often: always with the slow rename; 0 of 40 on a fast local disk.
Cause: files/drafts.cpp: Draft::publish() checks and then renames. RENAME_NOREPLACE, or else link(), would do both at once.
"""

# Open bug: expected to fail.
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
