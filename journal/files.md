# Files and Python

Times here are single runs on an overloaded 32-core machine (load average 50 to 110), with three local
nodes. Only large ratios mean anything.

## Where the file libraries live

A program's executable is its worker, so whatever it links is loaded on every node. `tarn --version`
takes 0.01 s, and `tarn ls`, which loads netcdf-c and connects, 0.07 s. So `tarn` hands the five array
commands to `tarn-files`, which is not linked as a user's program, and its loops are in a small library
that the stock worker links. Python needed the same library anyway.

Zarr is read by our own code over zstd, blosc, zlib and LZ4. netcdf-c has a Zarr reader, which we did
not try: Debian's 4.9.0 predates Zarr 3.

## Truncated classic files

netcdf-c reads zeros past the end of a classic file. Comparing the file's size with the sum of its
variables' sizes would miss a cut smaller than the header, and headers can hold slack. So we parse the
header for each variable's offset, and refuse a file that ends before its last value does.

## Where coordinates are kept (reasoned, not measured)

| option | against it |
|---|---|
| always in attributes | they are limited to 1 MiB, which a curvilinear ocean grid passes. A listing carries them all, and is limited to 32 MiB |
| always in arrays of their own | `rename`, `remove` and `share` act on one array, and an import could not appear in one step |
| in attributes up to 32 KiB compressed, else in one hidden array (chosen) | two paths, and the hidden array has the second option's faults |

## Tiles (reasoned, not measured)

Files usually hold one map a chunk, and default blocks are near cubes. For a 721 x 1440 field, a tile of
whole blocks and whole chunks takes 127 MiB. We cut it along time, so each block is written twice.
Cutting along latitude would decompress each chunk twice, on the one thread that netcdf-c allows.
Flat blocks would avoid both, but the array would not be laid out like others of its extents, and every
later loop would pay.

## Reductions along axes

The first version had one iteration for each result, as `tarn::along` does. Over time, most of its reads
were remote and each suspended a large stack: 137 million elements were fetched singly, and `memmove`
took 56% of the workers' time. Now an iteration takes a column of blocks, and reads each in order.

| 256 x 721 x 1440 float32 | an iteration a result | an iteration a column |
|---|---|---|
| mean over axis 0 | 37.7 s | 2.9 s |
| max over axis 0 | 34.7 s | 2.2 s |
| mean over axis 2 | 46.1 s | 8.9 s |
| mean over axes 1 and 2 | 4.0 s | 6.3 s |
| mean of all (the same code; it shows the noise) | 3.2 s | 1.6 s |

It still copies blocks to the iteration, and has at most 256 iterations, so it will not scale to a large
cluster as a reduction at each block's owner would.

## Ctrl-C in Python

The library's calls block and can't be cancelled. Checking for signals between the parts of a call fails
just when it is wanted, with a silent cluster. So each call has its own thread, which the caller can
abandon. A large write goes in a step and looks for an interrupt before it commits, as the caller may
have changed its buffer by then.

## Wrong guesses

- We read an absent Zarr chunk with a null `fill_value` as NaN, as the specification leaves it undefined.
  zarr-python 3 leaves out chunks of zeros in that case, so true zeros would have become missing.
- We thought a mutex was all that netcdf-c needs. It silences HDF5 only on its first thread, and the
  others printed pages of harmless errors.
- `import tarn` failed for lack of static thread-local space. One random generator took 2.5 kB of it.
- xarray's adapter for indexing gave wrong rows for a reversed, strided slice in Debian's version, so the
  engine reads slices itself.
