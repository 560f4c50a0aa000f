"""Where folders can't be exchanged, as on NFS, a backup can be restored by its name after a kill during --overwrite."""

import os

from _files import Lab, shim
from rig import verdict

nfs = shim(
    """
int renameat2(int f, const char* a, int g, const char* b, unsigned flags) { errno = EINVAL; return -1; }
int rename(const char* a, const char* b) {
  ((int (*)(const char*, const char*))dlsym(RTLD_NEXT, "rename"))(a, b);
  return raise(SIGKILL);
}
"""
)
lab = Lab()
lab.py('tarn.create("v", (2,))[:] = 1')
lab.ok("export", "v", "backup.zarr")
lab.tarn("export", "v", "backup.zarr", "--overwrite", env=nfs)
restored = lab.tarn("import", "backup.zarr", "--var", "v", "--as", "restored")
verdict(restored.returncode == 0, f"there is {[name for name in os.listdir() if 'zarr' in name]}")
