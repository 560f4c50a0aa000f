# Tasks used a package that had been reinstalled

- **Found by:** reading. Compiled files were compared, and Python files were not.
- **Showed:** a program imported a package, whose file was then replaced. Its tasks multiplied by 30, and the program by 2.
- **Cause:** an installed package travels by name. The lists of versions agreed, as the program read its own from the disk too.
- **Fix:** the program notes each module's size and time at its import, and compares them after each computation. If one has changed, the graph runs again, and
  fails if a task uses that module. For a module that came before `tarn`, any change since the program began counts.
- **Not chosen:** failing every computation, which would let any upgrade stop a long job. Comparing times of change, which conda's hard links alter.
- **Left:** Python's own library is compared only by its version.
- **Test:** `xarray/tasks_use_a_reinstalled_package`.
