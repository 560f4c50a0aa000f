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

The price is a function of our own to open arrays, a `.load()` that does nothing, and turning off bottleneck and numbagg.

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

A reduction is not run that way, as its inputs are mostly on other nodes and a thread would wait for each in turn. One
iteration computes and assigns a strip of results, and many wait together.

## What is left

- A reduction's terms travel to its results. `TARN_REPORT=1` showed about the whole array copied between nodes for each
  pass. Partial sums beside the blocks would avoid that, but the bits would then depend on the layout, and differ from NumPy's.
- A window is summed afresh for each element, so it costs its length.
- A selection is not pushed through a stored part, so one point's anomalies compute the whole climatology unless it was saved.
- A quantile of over 2^22 values halves the range of doubles 36 or 64 times, with a pass for each.
- The aim was twice Dask's speed over 8 GiB, and that is not measured. One round of the benchmark at that size, with making
  and importing its input, was stopped at 150 s three times on an idle 32-core machine. It averaged under 5 busy cores, and
  which phase was slow is not known.
