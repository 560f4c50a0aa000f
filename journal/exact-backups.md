# How an export restores exactly

An import applies rules that are meant for strangers' files, and one file has room for only one set of global attributes and one
coordinate of a name. So an export reads its draft back with the importer. Where that gives another description than the array's, it adds
a note that holds the description, and checks again. A checksum ties the note to the file's metadata, so later edits are not overruled.

Options that lost:

- **Refuse or warn.** Two arrays from files with different `history` could not share a backup.
- **A mark that turns the importer's rules off.** It doesn't tell two arrays' coordinates and attributes apart.
- **A note in every export.** xarray shows and copies NetCDF attributes, so every file would carry one for nothing.
- **A group for each array.** Other programs would no longer see one dataset.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/python](../docs/internals/python.md).

### Exports

Before that, it reads the draft's metadata back as an import would. If that differs from the array's, it adds the
attribute `_NC_tarn_description`, from which an import restores the array exactly. The attribute holds a version, the
true description, and a CRC-32 that also covers the file's own metadata. Integers among which is NetCDF's default fill
get an HDF5 comment that calls them all data.
