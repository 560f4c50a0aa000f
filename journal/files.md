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

## Files that were misread without a word

Fourteen small files and two Python writes gave wrong numbers with no message. Reading the code against
CF and the NetCDF guide then found as many again: a float32 `missing_value` on doubles, scalar station names
and `positive` ignored in a join, a coordinate that only later files have, nanoseconds rounded by a join,
Zarr settings such as `order` taken as their default when misspelt, and masks lost in Python. Most had one
cause: a rule was applied to the main variable, or to the first file, and not to the rest.

**Records not yet written.** Asked for 2 x 4 values of a variable with 2 x 2 written, netcdf-c 4.9.0 gave
`1 2 3 4 / fill`, where `1 2 fill fill / 3 4 fill fill` is right. With two unlimited dimensions it also left
part of the buffer untouched. Reading a row at a time avoided it in our trials, but takes a call for each row. We ask
HDF5 for the real extents instead, which also tells for certain that an integer variable has missing cells.

**NetCDF's default fill in integers.** netCDF4-python masks it and xarray does not. Either can be wrong:
a packer that spreads values over -32767 to 32767 puts the true minimum on the fill.

| option (reasoned, not measured) | against it |
|---|---|
| always mask | every plain integer variable becomes floats |
| mask, and import again as floats if one is found | the array's type depends on its values, and 65535 is often data |
| refuse | the user can't go on without rewriting the file |
| mask if the array holds floats anyway, and warn whenever the value occurs (the first choice) | a warning can be missed, and then a wrong number stands |
| refuse if the value occurs, with an option that chooses (chosen) | a script that worked can stop |

One case is not refused: packed integers that mark missing values in no other way. The NetCDF guide settles that, and
unwritten cells have no other sign. With `_Unsigned` the fill lies amid the data, and neither reader masks it. Zarr 3's
`fill_value` is data to xarray, but a store whose fill is -9999 would give a wrong mean, so it too needs the option.

**Float limits on packed integers.** CF means stored units, reanalyses mean unpacked ones, and packing tools
leave old limits as they were. We considered taking the reading whose width best fits the type, but that is a guess, and
it blanks good data when it is wrong. So we rule out a reading only where it can't be meant. If both
remain, a value is missing only if both exclude it, and the import fails if they differ on one, unless `--limits` chooses.

**Fill values in coordinates.** They used to be ignored, as CF forbids them. Masking them all would blank the
0 of a time axis in Zarr stores that have `fill_value` 0 throughout, so a 0 in an ordered axis is data. Limits are
still ignored there: longitudes of 0 to 360 may come with a `valid_range` of -180 to 180.

**Ancillary variables** can be as large as the array, and labels are read whole, on one thread. So they are
kept only up to 16 MiB, and a fault in one is a warning.

**Coordinates as doubles.** We first made `tarn::coordinate` throw if a double would round a value. That broke
a program that wanted only the calendar, so it gives the exact integers as well.

Nine public files give the same figures as before, which are xarray's. Variants of a `cluster.toml` (25) and of Zarr's three
kinds of metadata file (111) found no misread or crash, and one message that did not say where JSON was malformed.

## Ordinary files that were refused

Of sixteen such files, most had one of three causes: time was looked for only in a dimension's own coordinate, labels
could hold only numbers, and Zarr was tied to folders and to codecs on bytes. Options here were reasoned, not measured.

**Over four axes.** Arrays have four at most, in the public types and in every kernel. Raising that would cost every
program compile time. An array for each member would break "all or nothing". So leading axes are stacked, and the stored
field keeps the real ones. Dropping axes of length 1 would pass the example, but not a real ensemble.

**UDUNITS** compares units and gives the length of a unit of time. It does not do the dates: it knows one calendar, and
its month is a twelfth of a tropical year, which puts "1 month since January 1" on January 31. It also takes `kg/kg` for
`mol/mol`, so a ratio must cancel the same unit in both files.

**zstd in NetCDF.** Debian 12 has no plugin for it by itself, and asking users to set a path is no fix. HDF5 lets a
program register a filter, and Zarr's decoders were at hand.

**Text** could have been stored as CF's arrays of characters, with no new format. Every reader of labels would then have
had to know of the extra axis, and joins to pad. A member of its own cost a version and a few lines to read the old ones.

**A layout is noted only if it is not the default.** The default block depends on the cluster's size, so a restored array
that kept an old default would no longer be laid out like new arrays of its extents.

**Compressed NetCDF** is deflated by our threads and handed to HDF5 chunk by chunk, as netcdf-c would do it on one core
under the lock. It is not the default, since even so 253 MiB took 3.0 s against 0.85 s.

## Wrong guesses

- We read an absent Zarr chunk with a null `fill_value` as NaN, as the specification leaves it undefined.
  zarr-python 3 leaves out chunks of zeros in that case, so true zeros would have become missing.
- We thought a mutex was all that netcdf-c needs. It silences HDF5 only on its first thread, and the
  others printed pages of harmless errors.
- `import tarn` failed for lack of static thread-local space. One random generator took 2.5 kB of it.
- xarray's adapter for indexing gave wrong rows for a reversed, strided slice in Debian's version, so the
  engine reads slices itself.
- We took the default block for a function of the extents alone, and a three-node round trip gained a layout note.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/python](../docs/internals/python.md).

### Imports

Each file or folder is *stamped* before it is first read: its inode, size and times are hashed. All stamps are compared
just before the save. Tarn follows virtual datasets to their sources itself (`netcdf/virtual.cpp`), because HDF5 gives
fill values for a source that it can't open.

### Stored coordinates

An array's attribute `tarn:field` holds its coordinates, in base 64: a version byte, and then a zstd frame of
`labels::StoredField`. If that is over 32 KiB, the attribute names a hidden array that holds
it. Version 2 added attributes that are lists of strings or JSON, version 3 text labels, and version 4 renamed and
stacked axes.

### Decoding, joining and exporting

These add to [reference/files](../docs/reference/files.md).

- If a damaged file crashes the HDF5 or NetCDF library, the process prints the file's name and exits with 1, as its memory may be
  damaged too. A deflated NetCDF file is decompressed on one core.
- An import that is suspended for ten minutes loses its unfinished array, as a killed one does. Ctrl-C, SIGTERM or closing the
  terminal ends an import or export within 3 s, even if the cluster does not answer.
- `--fill` is asked for in three cases. The first is NetCDF's default fill in unpacked integers of over 8 bits, or a fill value of
  Zarr's or HDF5's other than 0, if nothing marks it as missing. The second is a `fill_value` of 1, or of 0 among floats, in a
  Zarr 2 array with `_ARRAY_DIMENSIONS`. The third is cells without a chunk or source that don't read as missing, as when Zarr's
  `fill_value` is null or HDF5's fill is 0.
- Without `--limits`, the limits of packed integers are taken as unpacked if they have another type and lie within what the
  packing can give. Limits of the variable's own type, whole numbers without a type, and limits of packed floats are taken as
  stored.
- `--fill data` keeps NaT as the least int64. Booleans get the attribute `dtype=bool`. Missing values in a coordinate become NaN.
- The variables that an array keeps are those named in `coordinates`, `bounds`, `climatology`, `grid_mapping`, `formula_terms`,
  `cell_measures`, `ancillary_variables` and `compress`. An HDF5 coordinate without scales lies along those axes of its variable
  that have its lengths. If that leaves a choice, it is left out with a warning.
- After `tarn::remove`, an array under `.coordinates/` lasts another day, so that the old attributes can still be given to a new
  array. `tarn rm` and `tarn::remove_with_coordinates` remove it with its last array.
- Joined files may name the time dimension differently. A `standard_name` or the like that only some give is kept. A projection is
  compared if both give it, in attributes such as `crs`, `proj:code` or WRF's `MAP_PROJ`. With `--as PREFIX/`, each variable that
  no array keeps as a coordinate is joined from the files that have it, or is named in a warning.
- Times must increase. If they lie along latitudes or the like, no place may come twice. Where months differ in length, only whole
  months can be converted to or from days. `m s**-1` equals `m/s`, but `Hz` is not `rad s-1`. In an append, an array that itself
  holds dates or durations keeps its units.
- In a NetCDF export, an attribute with a reserved name gains an underscore, so `NAME` becomes `NAME_`. Tarn itself still finds a
  store that a killed `--overwrite` left as `NAME.zarr.old-*`.
- `tarn rm` removes none of its arrays if one is another user's or, without `--force`, missing. A name that starts with `-` goes
  after `--`. `tarn set` is atomic, and sets attributes as text.
