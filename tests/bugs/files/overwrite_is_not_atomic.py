"""`tarn export --overwrite` can leave no backup under its name, or replace it and say that nothing was written.

Promise: an export's "file appears whole or not at all" (program/files.md); any Error but OutcomeUnknown means that nothing was
written (guarantees.md).
Happens: (a) a Zarr store is moved aside before the new one is moved in. If the export is killed between the two, neither has the
name, and both look like rubbish: `backup.zarr.partial-...`. (b) Where a folder can't be synced, as on some network file systems,
an export to NetCDF fails with "Nothing was written", and has replaced the old file.
Expected: (a) the old store or the new; (b) success, or the old file, or a message that is true.
How often: always at that instant, which is brief. The case kills the export after its first rename, and fails a folder's fsync.
Cause: files/drafts.cpp: Draft::publish() uses two renames where RENAME_EXCHANGE would do, and export_arrays() words every fault alike.
"""

# Open bug: expected to fail.
import os

from _files import Lab, around_naming, read, shim
from rig import verdict

lab, wrong = Lab(), []
lab.py('tarn.create("v", (2,))[:] = 1')
for name in "backup.zarr", "backup.nc":
    lab.ok("export", "v", name)
lab.py('tarn.open("v")[:] = 2')

lab.tarn("export", "v", "backup.zarr", "--overwrite", env=around_naming(after="raise(SIGKILL)"))
if lab.tarn("import", "backup.zarr", "--var", "v", "--as", "restored").returncode:
    wrong.append(
        f"after a kill there is only {[name[:22] for name in os.listdir('.') if 'zarr' in name]}"
    )

no_sync = shim(
    "int fsync(int f) { struct stat s; if (fstat(f, &s) == 0 && S_ISDIR(s.st_mode)) { errno = EINVAL; return -1; }\n"
    '  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(f); }'
)
done = lab.tarn("export", "v", "backup.nc", "--overwrite", env=no_sync)
if done.returncode and "Nothing was written" in done.stderr and read("backup.nc")["v"][0] != 1:
    wrong.append('an export said "Nothing was written", and replaced the old file')
verdict(
    not wrong, "; ".join(wrong) or "the name always held a whole backup, and the messages were true"
)
