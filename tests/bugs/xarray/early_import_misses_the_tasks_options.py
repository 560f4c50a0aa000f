"""Each task that sets a package's option, and then imports the part that reads it, gets that option."""

from _tasks import check

check(
    """
os.mkdir(f"{PACKAGES}/clim")
install("clim/__init__", "")
install("clim/config", "units, options = 'K', {'gain': 1}")
install("clim/model", "from .config import units; OFFSET = 273.15 if units == 'C' else 0")
install("clim/scheme", "from .config import options; GAIN = options['gain']")
install("wrapper", "from clim.scheme import GAIN")

def to_kelvin(chunk):
    import clim.config
    clim.config.units = "C"
    import clim.model
    return chunk + clim.model.OFFSET

def amplified(chunk):
    import clim.config
    clim.config.options["gain"] = 2
    import wrapper
    return chunk * wrapper.GAIN

days = in_days(np.ones((24, 8)))
seen = [set(each(one, days).values.flat) for one in (to_kelvin, amplified)]
(right if seen == [{274.15}, {2}] else bug)(f"days have the values {seen}")
"""
)
