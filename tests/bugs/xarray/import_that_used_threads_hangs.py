"""Tasks can use a pool of threads that a package started at its import."""

from _tasks import check

check(
    '''
install("weights", """
    import dask.array as da
    TOTAL = da.ones(100, chunks=10).sum().compute()

    def scaled(chunk):
        return (da.from_array(chunk, chunks=16) / TOTAL).compute()
""")
import weights

values = np.random.default_rng(0).random((24, 64))
chunked = in_days(values)
allow(200)
compare(each(lambda chunk: weights.scaled(chunk), chunked), values / 100)
'''
)
