"""An export's "file appears whole or not at all" (program/files.md); any Error but OutcomeUnknown
means that nothing was written (guarantees.md).
"""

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
