# Dates and durations on the cluster

`tarn.open_dataarray` put an array's stored numbers in place of the dates that xarray had decoded. xarray gives each variable its own
units and origin, so a season's `end - start` came to -6 where it was 208 days. The cluster's expressions hold only doubles.

| option | why not |
|---|---|
| leave all times to xarray, in Python | It is the least code, and exact. But an array of dates could no longer exceed Python's memory, and would not share a computation's snapshot |
| a double of nanoseconds | It rounds whole seconds from 146 years on, and milliseconds from 17 |
| a count, with a unit and an origin for each array | Float days can't be compared with hours without a rule for their rounding, and every operation must first find a common scale |
| two doubles, for seconds and nanoseconds | It is exact, but every view, reduction and save would handle two expressions |
| **a double of microseconds since 1970** | chosen |

Only the last was built. It holds every microsecond from 1685 to 2255, and every second for 18,000 years. All arrays then have one scale,
so views, `where`, joins and extremes need no code of their own. What it can't hold goes to NumPy or stays with xarray: nanoseconds, and cftime's calendars.

- **Which arrays are durations** is left to the installed xarray. 2023.1 takes any whose units are `days`, and 2026.9 only those with its
  own mark. A count of frost days was numbers in 0.3.0, and NumPy would read the 10 in `frost + 10` as nanoseconds. So a number without a unit is refused.
- **Float days are rounded to the microsecond,** as cftime does. xarray truncates them to nanoseconds, and so reads 00:13 as 00:12:59.999999999.
- **A missing date of cftime's is refused.** xarray 2026.9 decodes the NaN as the origin, with no error. Opening such an array costs one pass over it on the cluster.
- **A computed result is saved in microseconds.** Its operands' units would make fractions. A selection keeps its array's.

## Missing times in files

Current xarray writes NaT as the least int64, with no attribute. Making every such variable float64 would change the type of arrays that
were right, and refuse nanoseconds. So the import reads an int64 variable of times once more, to look for that value. An array that is
to grow can't know its later files, and takes float64 at once. One whose units are just `days`, without xarray's mark, may be a count, and stays as it is.

## Coordinates that are too large to keep

An append compared nothing of them. A new version of the coordinates' format could have held a checksum, but an export would have lost it.
It is one of the file's attributes instead. It is a sum of each element's hash with its place, so it doesn't depend on chunks, and there is a second for the
elements as float32, since files may differ in that. Joins use it too, in place of reading two files side by side.
