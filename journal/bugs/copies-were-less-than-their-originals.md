# A task's copies were less than their originals

- **Found by:** an independent model tester.
- **Showed:** a dataclass had no fields, a cache was empty, a global with a computed name was absent, and `sys.argv` was gone. Arrays' subclasses, masks, views and enums lost their state. A module that held a C library could not travel.
- **Cause:** cloudpickle copies only what code names, and only what it knows of each kind of object.
- **Fix:** `copying.py` and `remaking.py` copy functions, cells, classes, caches and the rest themselves. A global that was left out makes the graph run again with it.
- **Tests:** `tasks/dataclass_has_no_fields_in_a_task`, `cached_value_is_made_anew_in_a_task`, `task_lacks_globals_that_it_looks_up`, `task_sees_no_command_line`, `module_with_a_c_library_has_no_way_into_a_task`, `test_tasks_world.py`.
- **Cost:** a cache's contents travel, and a computed name costs up to three more starts for each module.
