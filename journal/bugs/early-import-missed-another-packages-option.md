# An early import missed another package's option

- **Found by:** reading.
- **Showed:** a task set an option of one package, or of xarray, and then imported another that read it. The first few chunks got the option, and the others the default.
- **Cause:** the warm copy repeats a task's imports unless the task has changed what they may read. Only the imported package's own globals were compared.
- **First fix:** all packages' globals were compared. That missed the precision of `decimal`, and any option in compiled code.
- **Fix:** no package's globals are compared. An import is repeated only if no unknown code has run before it, other than imports. Known libraries' imports are repeated too.
- **Cost:** a package that a task imports after other statements is imported in each fork. Moving the import up restores the speed.
- **Test:** `xarray/early_import_misses_another_packages_options`.
