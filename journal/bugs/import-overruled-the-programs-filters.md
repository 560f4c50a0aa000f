# An import on a node overruled the program's filters of warnings

- **Found by:** an independent model tester.
- **Showed:** a task kept values that the program rejected.
- **Cause:** SciPy put its own filter first, after the program's had been set.
- **Fix:** the import of a module that the program has too leaves the filters as they were.
- **Tests:** `tasks/packages_import_overrules_the_programs_filter`.
- **Cost:** the names of the program's modules go with each bundle, about 10 KB.
