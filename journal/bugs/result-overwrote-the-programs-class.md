# A task's result overwrote the program's class

- **Found by:** an independent model tester.
- **Showed:** after a task had returned an object, its class ignored later changes to its module, even in the program.
- **Cause:** the class came back by value, and cloudpickle set all its attributes on the original.
- **Fix:** results refer to the world's classes and functions by number. A class that a process already has is never filled again.
- **Tests:** `tasks/returned_object_freezes_the_programs_class`, `test_tasks_world.py`.
- **Cost:** each interpreter takes a checksum of the world's constants.
