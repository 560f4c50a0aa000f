# Tasks had several copies of their program's modules

- **Found by:** an independent model tester.
- **Showed:** `scheme is upwind` was false, a passed constant was missing from its module's table, and a global that a task set didn't reach its argument's methods. Wrong values were saved.
- **Cause:** each function and argument was pickled apart, with its own copy of every module.
- **Fix:** a graph has [one world](../world-and-witness.md).
- **Tests:** `tasks/task_takes_its_modules_function_for_another`, `passed_constant_is_another_object`, `passed_function_misses_its_modules_option`, `task_sets_a_global_that_its_argument_misses`, `test_tasks_world.py`, `test_tasks_drawn.py`.
- **Cost:** a bundle that isn't plain is pickled twice.
