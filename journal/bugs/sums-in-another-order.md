# Some sums lacked NumPy's bits

**Showed:** the last digits of one point's mean, and of a sum along axes that are not adjacent. The manual promises NumPy's order.

**Cause:** an expression knew only which axis was its array's last. NumPy adds pairwise along whichever axis is innermost in what
it is given, and adds those rows one after another.

**Fix:** each expression has the order in which NumPy would lay out its axes (`memory_order.cpp`), and sums follow it.

**Test:** `tests/python/test_bits.py`, which passes with NumPy 1.24 and 2.4.

**Cost:** such sums change in their last digits.

Stacked axes and long rows came later: see [bits-of-this-numpy](bits-of-this-numpy.md).
