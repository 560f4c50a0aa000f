# Tasks used a rebuild of the program's compiled module

- **Showed:** after a rebuild and a node's restart, some chunks were saved with the new constant, while the program still had the old one.
- **Cause:** a compiled module is pickled by name, and each interpreter loaded it from the disk.
- **Fix:** the program sends a digest of each such file that it has loaded, or says that it has been replaced. A bundle that has loaded another fails.
- **Tests:** `xarray/rebuilt_extension_mixes_two_models`, and one in `test_tasks_state.py` for a library that the module links to.
