"""Large integers in a list reach an array of 64-bit integers exactly, or are refused."""


from _script import check

check(
    """
seen = []
for dtype, given in ("uint64", [2**63 + 1, 5]), ("int64", [2**53 + 1, 0.0]):
    a = tarn.create(dtype, 2, dtype)
    a[:] = np.array([int(one) for one in given], dtype)
    assert a[:].tolist() == given
    with contextlib.suppress(*REFUSALS):
        a[:] = given
    if a[:].tolist() != given:
        seen.append(f"{given} was stored in {dtype} as {a[:].tolist()}")
bug("; ".join(seen)) if seen else right("stored exactly, or refused")
"""
)
