# Integers overflowed or were rounded in Python

Each is a place where Tarn did arithmetic in another type than NumPy does.

| showed in | cause | fix |
|---|---|---|
| `python/differentiate_integer_axis` | steps were multiplied in the coordinate's own type | they are converted to float64 first |
| `python/single_integer_wraps` | a value of no axes was stood in for by an array, to which NumPy 1 applies another rule | operands that all have no axes are stood in for by single values |
| `python/list_of_large_integers` | NumPy chose float64 for a mixed list, before the check that nothing changes | such a list is converted one item at a time |
| `test_chains.py`: a rolling maximum of int64 raised | xarray pads its windows with the type's limits, which a double can't hold | such integers may pass through views, joins and `where` into a least or greatest value, which fails if it comes to one. Any other use fails as before |

**Tests:** the cases, `tests/python/test_integers.py` and `test_alignment.py`. They pass with NumPy 1.24 and 2.4.

**Cost:** a list with an integer over 2^53 is converted in Python.

NumPy 1's narrowing of single values came later: see [bits-of-this-numpy](bits-of-this-numpy.md).
