"""After Ctrl-C, SIGTERM or a closed terminal, "an export leaves no file" (program/files.md)."""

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
