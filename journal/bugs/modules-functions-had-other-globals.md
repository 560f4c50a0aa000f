# A module's functions had other globals than the module, in a task

- **Showed:** a task set `model.step = 5` and called `model.advance()`, which used the old step. The task then read the old `model.day`.
- **Cause:** cloudpickle copies a module's attributes and its functions' globals apart.
- **Fix:** within one pickle, the functions get the copied module's own dictionary.
- **Test:** `test_a_modules_functions_and_attributes_agree` in `test_tasks_state.py`.
