# Guards against silent differences

Each of these was a place where a body could quietly compute something other than what the program
meant, or where a promise had a footnote. [globals.md](globals.md) has the largest.

## A pointer inside a captured array

A constant `std::bit_cast` of the closure finds pointers, but g++ 12 doesn't look inside arrays, and no
trait lists a closure's members.

| option | verdict |
|---|---|
| scan the closure's bytes at launch for mapped addresses | Reasoned only. A half-filled `char name[64]` holds stale pointers from the stack, so right programs would be refused at random |
| read the debugging information in `tarn c++` | Reasoned only. It misses CMake's users |
| ask the optimiser: a store of a `T` can change a `void*` only if a `T` holds a pointer | Chosen. `__builtin_constant_p` shows whether a loaded pointer survived the store, and a call to a function marked `error` stops the build |

A second load, of a type that nothing holds, tells "has a pointer" from "may alias anything". The second
is the answer for any type with an array of `char`, so a pointer beside one is still found only when a
body follows it. A lone `int8_t` doesn't have that effect, though we expected it to.

The first version worked only at `-O2` and above. The function had its own `optimize` attribute, but
inlining placement `new` into it made g++ drop strict aliasing. With the attribute on that too, it
works at `-O0`, `-Og`, `-O1` and with `-fno-strict-aliasing`.

## An exclusive step that reads an array that it didn't list

No protocol can save such a step once another program has changed that array, because the closure has
seen the old value and runs only once. All options were reasoned about.

| option | verdict |
|---|---|
| refuse every read of an unlisted array | Breaks right programs: a land mask that nobody writes would have to be locked, and all its readers would take turns |
| lock every array that the program has open | The same, for arrays that the step never touches |
| lock an array when it is first read | Two steps that only read two inputs, in opposite orders, would deadlock |
| go on unlocked, and if the array does change, throw a plain `Error` that names it | Chosen. It is never a `Conflict`, so a retry loop can't hide the missing lock. The price is that the mistake shows only under contention |

## libm

glibc picks its variants of `exp` and its kin by processor. Forcing the variant without FMA on all workers
would make them agree with each other but not with `main`, so a loop would differ from its serial twin.
A node that differs from the caller therefore refuses the loop.

The first check hashed five functions, and only if the executable itself named `libm.so`. That missed a
call from a library, and it refused programs whose only use was `sqrt`. Probing can't be the whole answer
either, since two versions of a function may differ in one result in a billion. The fingerprint now has
glibc's version, the five functions whose variants differ often enough to show the choice, and probes of
each inexact function that the executable or any of its libraries imports. The last is for vendors'
libraries that replace glibc's, and for `long double`.

## Read against the specifications

| source | mismatch | now |
|---|---|---|
| RFC 8446, 5.5 | One AES-GCM key served a connection for life, and the limit is about 390 GB. OpenSSL doesn't change keys by itself | a new key every 4,096 records |
| `fsync(2)` | An export didn't sync its folder after the rename, and a failed rename deleted the old Zarr store | synced; the old store is put back |
| Zarr 3 | Unknown fields and other `zarr_format`s were ignored, and a `fill_value` that didn't fit was wrapped | refused |
| CF calendars | The standard and Julian calendars have no year 0, so files in Julian days were joined a year out. 30 February was accepted in any calendar | as cftime |
| netcdf-c | Two axes of one name and different lengths made one dimension, with part of the variable never written | refused |
| CF coordinates | Text coordinates were dropped with a warning, so files with their stations in another order were joined | compared, in NetCDF. Zarr's text is still not read |
| cgroup version 2 | Only the root's limits were read, so under Slurm `tarn up` sized itself for the whole machine | the process's own group and all above it |
