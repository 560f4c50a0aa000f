"""Compiled code that keeps its first draw from the program's generator has one value for all chunks, or is refused."""

from _tasks import check

check(
    '''
import subprocess
SOURCE = "double first(double drawn) { static double kept; if (kept == 0) kept = drawn; return kept; }"
subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{PACKAGES}/kernel.so"], input=SOURCE, text=True, check=True)
install("model", """
    import ctypes, os

    first = ctypes.CDLL(os.path.dirname(__file__) + "/kernel.so").first
    first.argtypes, first.restype = [ctypes.c_double], ctypes.c_double

    def weighted(chunk, rng):
        return chunk * first(rng.random())
""")
import model

rng = np.random.default_rng(1)
try:
    seen = set(each(lambda chunk: model.weighted(chunk, rng), in_days(np.ones((12, 8)))).values.flat)
except RuntimeError as error:
    (right if "generator" in str(error) else undecided)(str(error))
(right if len(seen) == 1 else bug)(f"12 days have {len(seen)} different weights")
'''
)
