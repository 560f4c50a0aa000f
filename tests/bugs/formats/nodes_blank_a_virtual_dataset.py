"""A large import of an HDF5 virtual dataset succeeds, with zeros for every source that the nodes may not open.

Promise: docs/program/files.md, "Otherwise the command does all the work itself, with the same result".
What happens: all.nc lies in a folder that --user-reads names, and maps two yearly files into one variable. One of
them lies in Ann's home, which the nodes may not read. A plain `tarn import` (272 MiB, so the nodes do it) exits 0
with no warning, and that year is all zeros. With `--on here` every value is right.
Expected: the file's values, or an error and no array.
How often: always (3 of 3). The two sources must differ in name and values: HDF5 looks for a source that it can't open
by its last name beside the virtual file.
Cause (read): HDF5 gives the fill value for a source that it can't find. carry_out(ImportTile) in
src/files/nodes/process.cpp compares only the stamp of all.nc, and NetcdfReader (src/files/netcdf/reader.cpp) never
asks whether a variable's storage is virtual or external.
"""

# Open bug: expected to fail.

from _virtual import check

check("project/1990.nc", "home/1991.nc")
