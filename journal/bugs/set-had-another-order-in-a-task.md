# A set had another order in a task

- **Found by:** an independent model tester.
- **Showed:** statistics were saved under each other's labels.
- **Cause:** interpreters had a fixed key for hashing, and a set's order also depends on how it was filled.
- **Fix:** the watcher gives Python its program's key. A copied set is filled until it has its original's order, or else becomes a subclass that keeps it. About 1% of drawn set literals within functions still get another order, which only the witness finds.
- **Tests:** `tasks/set_has_another_order_in_a_task`, `test_tasks_state.py`, `test_tasks_world.py`.
- **Cost:** `hash` in a task repeats between runs only with `PYTHONHASHSEED`, as in the program.
