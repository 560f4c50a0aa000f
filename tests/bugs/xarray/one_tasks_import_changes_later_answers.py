"""A package that makes the processor take tiny numbers as zero reaches only the tasks that import it."""

import rig
from _tasks import check

(rig.SCRATCH / "fast.c").write_text(
    "__attribute__((constructor)) static void start(void) { __builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() | 0x8040); }"
)
rig.must("gcc", "-shared", "-fPIC", "fast.c", "-o", "libfast.so")

check(
    '''
install("fast", f"""
    import ctypes
    LIBRARY = ctypes.CDLL({os.path.abspath("libfast.so")!r})
""")

def uses_it(chunk):
    import fast
    return chunk.astype(float)

pr = in_days(np.full((24, 64), 1e-40, "f4"))
before = int((pr > 0).sum().compute())
each(uses_it, pr).compute()
after = int((pr > 0).sum().compute())
if before != pr.size:
    undecided(f"the first count is {before}")
(right if after == before else bug)(f"{before} wet cells before the other graph, and {after} after it")
'''
)
