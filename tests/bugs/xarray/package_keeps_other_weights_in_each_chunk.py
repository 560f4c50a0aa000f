"""An installed package that keeps its first draw from the program's generator has one value for all chunks, or is refused."""

from _tasks import check

check(
    '''
install("model", """
    weights = []

    def weighted(chunk, rng):
        if not weights:
            weights.append(rng.random())
        return chunk * weights[0]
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
