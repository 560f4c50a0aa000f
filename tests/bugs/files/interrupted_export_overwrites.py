"""Ctrl-C in the last seconds of an export is ignored, and the old file is replaced.

Promise: after Ctrl-C, SIGTERM or a closed terminal, "an export leaves no file" (program/files.md).
Happens: the signal is looked for only as tiles are read. Compressing the last ones and syncing come later: for 8 MB with `--compress 9` that was
nearly all of 6 s. If they end within 3 s of the signal, the export goes on to replace the file. The case sends the signal as the draft is synced.
Expected: the old file stays.
How often: always.
Cause: files/export.cpp: write_arrays() doesn't call `progress` before Draft::publish().
"""

# Open bug: expected to fail.
from _files import Lab, read, shim
from rig import verdict

lab = Lab()
lab.py('tarn.create("v", (2,))[:] = 1')
lab.ok("export", "v", "backup.nc")
lab.py('tarn.open("v")[:] = 2')
ctrl_c = shim(
    "int fsync(int f) { static int calls; if (calls++ == 0) { kill(getpid(), SIGINT); usleep(500000); }\n"
    '  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(f); }'
)
done = lab.tarn("export", "v", "backup.nc", "--overwrite", env=ctrl_c)
is_old = read("backup.nc")["v"][0] == 1
verdict(
    is_old,
    f"after Ctrl-C the export exited {done.returncode}, and the file is the {'old' if is_old else 'new'} one",
)
