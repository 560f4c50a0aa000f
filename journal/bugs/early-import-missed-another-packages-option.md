# An early import missed another package's option

- **Found by:** reading.
- **Showed:** a task set an option of one package, or of xarray, and then imported another that read it. The first few chunks got the option, and the others the default.
- **Cause:** the warm copy repeats a task's imports unless the task has changed what they may read. Only the imported package's own globals were compared.
- **Fix:** all packages' globals are, with the options of xarray, pandas and Dask.
- **Left:** an option is not seen if it lies in the standard library, in compiled code, or more than four containers deep.
- **Test:** `xarray/early_import_misses_another_packages_options`.
