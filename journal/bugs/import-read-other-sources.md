# An import took its values from another run's files

- **Found by:** an independent test of imports.
- **Showed:** a virtual dataset or an external link gave other values than in h5py if its file was named by a symbolic link. With `HDF5_VDS_PREFIX` or `HDF5_EXT_PREFIX`, the nodes imported other values than the command.
- **Cause:** Tarn resolved the link before it opened the file, and HDF5 looks beside the given name first. A node checked that the command's sources were unchanged, but not that it had read those.
- **Fix:** the file keeps its given name. Each read fails if it reaches a file that the command did not, and the command then reads by itself.
- **Tests:** `formats/symlinked_index_imports_another_run` and `formats/nodes_import_other_sources`.
- **Cost:** each read of a virtual dataset opens all its sources once.
