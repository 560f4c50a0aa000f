# `a[i][j] = x` wrote nothing

- **Showed:** it succeeded and changed only a copy, as did `for row in a: row += 1` and `a[:, 0].fill(5)`.
- **Found by:** an independent test of the manual's caveats.
- **Cause:** a read gives a writable copy where NumPy gives a view.
- **Fix:** a read raises if its caller's bytecode goes on to write to the result in the same expression. Iteration gives read-only rows.
- **Tests:** `xarray/chained_assignment_is_lost` and `tests/python/test_arrays.py`.
- **Cost:** a loop that edits its rows must copy them.
- **Tried,** on paper: a subclass that counts references, as pandas does. Reads would no longer be plain arrays, and Python 3.14 counts differently.
- **Later:** `np.copyto(a[0], 5)` raises too, and so does `x = a[0]; x[1] = 5` if its function or script never reads `x`.
- **What stays:** a copy that is also read, or is in a notebook (`python/write_to_a_copy_that_is_also_read_is_lost`). That is the very text of a program that wants a copy,
  as the manual promises. Read-only copies would break those, and views would write what they never meant to.
