"""A correction does not drop a day that another program appended after the array was opened."""

from _script import check

check(
    """
tarn.create("tas", (3, 2), growing=True)[...] = 1
tas = tarn.open_dataarray("tas")
subprocess.run([sys.executable, "-c", "import tarn; tarn.open('tas').append([[3, 3]])"], check=True)
for doubled in tas * 2, xr.apply_ufunc(lambda values: values * 2, tas):
    with contextlib.suppress(tarn.Conflict):
        bug(f"{len(tarn.save(doubled, 'tas', mode='w'))} days of 4 are left")
tarn.save(tarn.open_dataarray("tas") * 2, "tas", mode="w")
days = tarn.open("tas")[:, 0].tolist()
(right if days == [2, 2, 2, 6] else bug)(f"the days are {days}")
"""
)
