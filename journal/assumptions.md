# Where the code assumed more than its libraries promise

The file, Python and storage code was read beside the behaviour of what it calls, and each suspicion was tried on a
cluster. Storage, sockets and TLS held. Nearly all that was wrong lay in the newest layer, between xarray and the cluster.

## Decisions

| fault | chosen | not chosen |
|---|---|---|
| Removing an array removed large coordinates that another user's array had. The client looked for their users in a listing, which shows only what it may read | the catalog's leader refuses the removal, and the client always tries it | a rule in the state machine: a log from 0.1.0 may hold such a removal, and must replay as it ran. Leaving all removal to the daily sweep: each append would keep a copy for a day, against the owner's quota |
| `tarn.save` encoded times with the units and type that they were read in. xarray 2023.1 rounds to that type, with a warning, so noon became midnight | keep the units if the times decode to themselves, and never the type or packing | always new units: exact, but a result would no longer have its input's |
| A float32 was widened and then compared, so `a.where(a != 1e20)` masked nothing | round the number as NumPy does, for comparisons only | float32 arithmetic throughout, which would lose the digits that the manual promises |
| Integers from Python were made doubles unchecked, and a sum could pass 2^53 and come back | refuse the first; for the second, add up the sizes too, where the type allows that much | checking each partial sum, which would slow the vectorised sum of every count |
| `append` went by name, so a handle wrote its float32 bits into a later int32 array of that name | refuse unless the name still gives the handle's own array, at its length | following the array to its new length: a handle does not know its array's ID |
| Zarr exports had no checksum, so a changed bit came back as another number | zstd's own, which every reader checks and none must be told of | a crc32c codec, which Zarr 2's older readers lack |
| The manual's CMake project has no build type, so the README's program took 6.6 s and not 0.2 to 0.4 | the package adds `-O3` unless a build type or `-O` is given | a note in the manual |

## What found nothing

Every operation and reduction of the expressions was compared with NumPy's, over six types and their edge values. After the
fixes above, only `concatenate(axis=None)` differed in more than a type. It is now refused.

A cluster written by 0.1.0 and then killed opened whole: 105 arrays of seven types, four ranks and three distributions, with
element writes in the log, named steps, large coordinates, a user, a share, a quota and an added node.

## Left as it is

- `madvise` rounds a length up to the kernel's page, and the buffer pool cuts by 4 KiB. That is mended, but has not run on a
  kernel with larger pages.
- Two exports to one new name at the same moment can both succeed, and the later wins. `RENAME_NOREPLACE` would stop it, but
  NFS lacks that.
- An import or append that is saved, and then can't describe its array, throws a plain `Error`.
