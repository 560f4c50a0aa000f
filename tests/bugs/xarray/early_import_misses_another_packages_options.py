"""Each task that sets one package's option, and then imports another that reads it, gets that option."""

from _tasks import check

check(
    """
install("settings", "gain, choose = 1, min")
install("scheme", "from settings import choose")
install("model", "from settings import gain")
install("precise", "import decimal; gain = decimal.getcontext().prec")
install("compiled", "import csv; gain = csv.field_size_limit()")
install("labelled", "import xarray; gain = xarray.get_options()['display_width']")

def amplified(chunk):
    import settings
    settings.gain = 2
    import model
    return chunk * model.gain

def chosen(chunk):
    import settings
    settings.choose = max
    import scheme
    return chunk * scheme.choose(1, 4)

def widened(chunk):
    with xr.set_options(display_width=3):
        import labelled
    return chunk * labelled.gain

def rounded(chunk):
    import decimal
    decimal.getcontext().prec = 5
    import precise
    return chunk * precise.gain

def limited(chunk):
    import csv
    csv.field_size_limit(6)
    import compiled
    return chunk * compiled.gain

days = in_days(np.ones((24, 8)))
seen = [set(each(one, days).values.flat) for one in (amplified, widened, chosen, rounded, limited)]
(right if seen == [{2}, {3}, {4}, {5}, {6}] else bug)(f"days have the values {seen}")
"""
)
