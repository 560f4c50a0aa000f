"""A store that a killed overwrite had already replaced doesn't come back once its successor is deleted."""

import shutil

from _files import Lab, shim
from rig import verdict

nfs = shim(
    """#include <stdlib.h>
int renameat2(int f, const char* a, int g, const char* b, unsigned x) { errno = EINVAL; return -1; }
int rename(const char* a, const char* b) {
  static int count;
  int r = ((int (*)(const char*, const char*))dlsym(RTLD_NEXT, "rename"))(a, b);
  return ++count == atoi(getenv("KILL")) ? raise(SIGKILL) : r; }"""
)
lab = Lab()
lab.py('tarn.create("a/v", 1)')


def export(night, *options, kill=0):
    lab.py(f'tarn.open("a/v")[0] = {night}')
    return lab.tarn("export", "a/v", "b.zarr", *options, env=nfs | {"KILL": str(kill)})


export(1)
export(2, "--overwrite", kill=2)
export(3, "--overwrite")
shutil.rmtree("b.zarr")
done = export(4)
got, said = lab.imported("b.zarr")
verdict(got["v"][0] == 4, f"night 4's backup holds night {got['v'][0]}. {done.stderr} {said}")
