# Tasks could not import modules whose files were unchanged

- **Found by** an independent test of the manual's promises. Both had worked in 0.4.0.
- **Showed:** a task failed if it imported a module that had put one of its functions in a global, or a package of which it had been given an object.
- **Cause:** any global that held a module's function counted as its definition. A class that had travelled by value would have existed twice.
- **Fix:** another name for one of the module's functions gets the program's value. If a class would exist twice, the graph runs again, and that package's classes and functions go by name.
- **Tests:** `xarray/module_that_chose_a_function_cannot_be_imported` and `lazy_import_beside_a_config_class_fails`.
- **Cost:** a graph of the second kind starts twice.
- **Also found,** by an independent test of this fix: a package that went by name repeated its generator's numbers (`xarray/package_sent_by_name_repeats_its_noise`). A lambda that the program had put in a global got a copy of the module's globals, so that is refused again.
