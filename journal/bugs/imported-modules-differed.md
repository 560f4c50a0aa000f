# A module that a task imported still differed from the program's

- **Showed:** after `from numpy.random import normal`, every task drew the same numbers. Closures, decorators' arguments, aliases and shared objects were the file's. A moved file failed all later graphs.
- **Found by:** an independent test of the fixes, before any release.
- **Cause:** each value was pickled by itself, with a copy of any generator, and a function was compared only by its code.
- **Fix:** generators, modules and earlier globals are pickled by name, and closures are restored. A class that would exist twice fails the task. Only a fork imports such modules.
- **Tests:** in `xarray/`, `imported_module_*` and `tasks_state_brings_needless_errors`, and `tests/python/test_tasks_state.py`.
- **Cost:** a task that is given a class of a module, and imports that too, fails.
