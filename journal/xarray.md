# xarray on the cluster

## The problem

Most of the lab writes Python, and had five reductions. Any other method of xarray's read the whole array into the
client, without a word. Python can't supply a loop body, so whatever runs on the workers must be compiled already.

## Which of xarray's interfaces

These were judged by reading xarray 2023.1 and 2026.9 and flox 0.11. Only the last was built.

| way in | why not, or why |
|---|---|
| the backend engine gives a cluster array | `open_dataset` wraps whatever it gets in its own lazy classes. 2023.1 turns those into NumPy's at the first `.data`, and 2026.9 hands them to flox |
| a chunk manager, as Cubed has | It would give `.load()` and `.compute()`. But 2023.1 has none, and an array with `chunks` goes to flox, which knows only Dask and Cubed. Its other calls take Python functions, which no worker can run |
| `__array_namespace__` | It would keep bottleneck away in 2026.9. But xarray then indexes through an adapter for the array API, which has no pointwise selection |
| `__array_function__` and `__array_ufunc__` | Both versions keep such an array as it is, and pass flox by. Chosen |

The price is a function of our own to open arrays, a `.load()` that does nothing, and a wrapper that keeps windows from bottleneck and numbagg.

xarray then does the labels, and breaks everything into a few pieces. A group's mean is a selection, a reduction and a
join; a rolling mean is a padding, a window view and sums. So C++ has no word for month, group or window. Running each
piece at once would write three replicas of every intermediate, and a window view is 31 times its array, so the pieces
are collected into an expression.

An unknown function raises. Falling back on NumPy for small inputs was rejected: `resample().map(f)` would read a vast
array one small group at a time.

## Precision

Anomalies equal to a relative 1e-12 need a climatology with the very same bits: one unit in the last place of 300 K is
5.7e-14, which is 6e-12 of an anomaly of 0.01 K. Tarn's exact sums would be better than NumPy's, and so fail. Terms are
added in order instead, as NumPy adds them along any axis but the last. Longer sums are cut by their extents alone.

Fourteen kinds of computation on the nine public sample files (eight kinds, where there is no time axis) were saved,
read back and compared with xarray 2026.9. The largest relative difference of any element was 3.7e-14. xarray 2023.1
agreed as well but for `sub.nc`, which it unpacks to float32.

## Speed

An interpreter is slow unless each node does many elements, but a loop writes quickly only when each iteration assigns
its own element. So a row's first iteration computes up to 64 values, and the others just assign. These are the workers'
processor seconds for 1 GiB of float32, on 4 nodes of 2 threads and 512 MiB, in single runs on a busy machine.

| | first version | now |
|---|---|---|
| anomalies, saved | 13.1 | 7.5 |
| `diff("time")` | 20.4 | 8.6 |
| 31-day rolling mean | 539 | 79 |
| `a + 1`, for comparison | 4.5 | 4.3 |

- While the first iteration waited for a block, the scheduler started thousands more, and each computed its row again.
  Copying their stacks was 24% of `diff`. They all wanted the same block, so they hid no latency either. Now none starts.
- I blamed the rolling mean on that too, but counting its nodes gave about 620 for each element: xarray counts each
  window three times. Equal parts are now one node, a reduction is computed once for an element, two common pairs of
  operations are one, and a row is read through one address.

The sums were also vectorised after that table was made.

## Beyond memory

Every run at 8 GiB had been stopped at 150 s. Dask alone takes 70 s for each task there, so the limit was too short. But
2 GiB on four nodes of 256 MiB showed three faults of ours. These are single runs on a busy machine.

| | climatology: seconds, workers' processor seconds | spread of the anomalies | copied between nodes |
|---|---|---|---|
| strips of 64 results, over a domain of their own | 3.4, 23 | 6.2, 40 | 10.9 GB |
| tiles of 2,048, over the result's domain | 5.3, 19 | 7.5, 39 | 10.8 GB |
| and no loans | 2.6, 9.4 to 10.2 | 3.9 to 5.3, 15 to 17 | none |
| **and columns read ahead** | 1.3 to 2.0, 5 to 7 | 3.6 to 4.3, 11 to 13 | none |

- Python found a selection's shape by indexing booleans, which took 1.6 s and a byte for each element of the anomalies.
- Since arrays with one map have the same owners, a loop over the result runs beside its input. I expected that alone to end
  the copying. It did not: the planner saw long iterations on unevenly quick workers, and lent them, with their columns. Loans
  are now priced by the bytes that such iterations read.
- Reading ahead followed the loop's order of blocks, which is across a column. It now goes along one.

Saving the anomalies is bound by the disk. Three replicas are 20 GB on one device, after a spill of the whole result, and
Dask writes one unsynced copy. Saving in slabs that fit in memory would avoid the spill, perhaps a quarter of the traffic, but
the slabs must share one snapshot. It was not built.

Dask is slow at `groupby(...) - normal` itself: 12 s of 17 at 2 GiB, with chunks of 16, 64 or 128 days. Subtracting
`normal.sel(month=...)` takes it 2 to 3 s, so the benchmark times that form too.

## Sums along rows

A wider check, of 129 computations on the nine files, found a zonal mean of winds that differed by 1.2e-10: the terms
nearly cancel, and NumPy sums a row pairwise. Such sums now have NumPy's order, and the largest difference is 3.7e-14 again.

The first version took one result's whole row at a time. Hundreds of waiting tiles then each went round 12 blocks of
other nodes, and 2 GiB had not ended after 170 s. Taking 64 terms for all of a tile's results before the next 64 takes 6 s.

A window's terms are now evaluated as the rows of one tile, which took a 31-day mean of 2 GiB from 113 to 58 processor
seconds. A running total is segments of 8 and a running total of their sums, made of the same nodes. With its axis moved
last, the stored sums lay elsewhere than the array and it had not ended after 60 s; in place it takes 18 s.

## What is left

- A reduction over the map's axes copies its input between nodes. Partial sums beside the blocks would avoid that, but the
  bits would then depend on the layout.
- A tile's results are scattered writes, at about 0.5 µs each.
- A window is summed afresh for each element, so it costs its length.
- A selection is not pushed through a stored part, so one point's anomalies compute the whole climatology unless it was saved.
- A quantile of over 2^22 values halves the range of doubles 36 or 64 times, with a pass for each.

## The finer rules, as of 0.6.0

### Labels, values and replacing

These add to [reference/xarray](../docs/reference/xarray.md).

- A pandas index with several levels must tell its rows apart by labels that [Tarn
  accepts](../docs/reference/python.md#how-values-are-lined-up). Labels for weeks or months can be made with `to_period`, and
  those for bands with `pd.cut`. A mask in a key is lined up as values are.
- An append compares single-valued coordinates, so one that changes, such as a forecast's start, belongs along the first axis. It
  drops, with a warning, an attribute in which the values differ.
- A successor keeps those of the old array's other variables, such as a formula's terms, that have no array of their own. The save
  raises `ValueError` if one no longer fits. A save that computes from the old array also conflicts if that was relabelled since
  it was opened.
- Long sums are finite whenever NumPy's are. Integers have NumPy's types, and a sum of them raises if its terms' magnitudes add up
  to 2^53. Each line of a running total, and each product, uses one thread.
- xarray 2023.1 takes any array in `days` for durations. `astype("m8[us]")` keeps a division of durations on the cluster. Whole
  seconds are exact even outside 1685 to 2255. Times that were stored as float32 may be minutes off, and cftime's dates are
  rounded with `"S"`.
- `a -= b` also changes the views of `a`, and raises only if `a` is a view of an array that is still in use.
  `masked.filled(False)` keeps a NumPy masked array boolean.
- Tarn wraps xarray's `load`, `isel` and `to_netcdf` among others, and `ufunc.at` in NumPy before 2.5.5.
