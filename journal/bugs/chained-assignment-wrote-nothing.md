# `a[i][j] = x` wrote nothing

- **Showed:** it succeeded and changed only a copy, as did `for row in a: row += 1` and `a[:, 0].fill(5)`.
- **Found by:** an independent test of the manual's caveats.
- **Cause:** a read gives a writable copy where NumPy gives a view.
- **Fix:** a read raises if its caller's bytecode goes on to write to the result in the same expression. Iteration gives read-only rows.
- **Tests:** `xarray/chained_assignment_is_lost` and `tests/python/test_arrays.py`.
- **Cost:** a loop that edits its rows must copy them.
- **Tried,** on paper: a subclass that counts references, as pandas does. Reads would no longer be plain arrays, and Python 3.14 counts differently.
- **What stays:** `x = a[0]; x[1] = 5` and `np.copyto(a[0], 5)` change a copy. Neither can be told from a program that wants one, such as `f(a[0])` where `f` works in place.
