"""A program that takes over 3 s to rewrite an array's coordinates still extends it beside a ceaseless editor, and edits it beside
a ceaseless appender. If it is killed in its turn, the others go on."""

import time

import numpy as np
from _files import Lab, days, nc, shim
from rig import TARN, undecided, verdict

SLOW = shim(
    "#include <stdio.h>\n#include <stdlib.h>\n"
    "size_t ZSTD_compress(void* to, size_t room, const void* from, size_t size, int level) {\n"
    '  static int calls; if (++calls == 2 && getenv("DIES")) { sleep(1); raise(SIGKILL); }\n'
    '  usleep(getenv("DIES") ? 500000 : 3300000);\n'
    '  void* real = dlsym(dlopen("libzstd.so.1", RTLD_NOW), "ZSTD_compress");\n'
    "  return ((size_t (*)(void*, size_t, const void*, size_t, int))real)(to, room, from, size, level); }"
)
APPEND = "v = tarn.open('v'); v.append([[1]], {'time': [len(v)]})"
EDIT = f"subprocess.run(['{TARN}', 'set', 'v', '--coordinate', 'x', f'note={{time.time()}}'], check=True)"
HEAD = "import subprocess, time, tarn\n"

lab = Lab()
first = nc(v=("time x", np.zeros((1, 1)), {}), time=days(0), x=("x", [0.0], {}))
lab.ok("import", "--append", first, "--var", "v", "--as", "v")


def beside(ceaseless, slow, **more):
    loop = f"{HEAD}while True:\n  {ceaseless}\n  open('rounds', 'a').write('.')"
    rounds = lambda: len(open("rounds").read())
    open("rounds", "w").close()
    other = lab.start("/usr/bin/python3", "-c", loop)

    def await_a_round():
        before, end = rounds(), time.time() + 30
        while rounds() < before + 2:
            if other.poll() is not None or time.time() > end:
                verdict(False, f"`{ceaseless}` stopped")
            time.sleep(0.05)

    await_a_round()
    done = lab.python(HEAD + slow, env={**SLOW, **more}, limit=60)
    if done.returncode != (-9 if more else 0):
        (undecided if more else lambda saw: verdict(False, saw))(f"{slow}: {done.stderr[-200:]}")
    await_a_round()
    other.kill()
    other.wait()


beside(EDIT, APPEND)
beside(APPEND, EDIT)
beside(EDIT, APPEND, DIES="1")
verdict(True, "both got through, and a dead program's turn ended")
