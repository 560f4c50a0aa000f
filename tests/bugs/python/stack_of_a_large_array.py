"""`stack` merges axes that have more than 2^24 elements between them."""

from _script import check

check(
    """
stored = tarn.create("tas", (17, 721, 1440), "float32", dims=("time", "lat", "lon"))
stored[1, 300, 700] = 1
tas = tarn.open_dataarray(stored.name)
try:
    total = float(tas.stack(cell=tas.dims, create_index=False).sum())
except ValueError as error:
    bug(error)
(right if total == 1 else bug)(f"the sum is {total}")
"""
)
