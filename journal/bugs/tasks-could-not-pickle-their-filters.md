# A task could not pickle its filters of warnings

- **Found by** an independent test of Dask's tasks, before any release had the bug.
- **Showed:** `pickle.dumps(warnings.filters)` raised in a task. The same test found that a graph with 1,500 generators was very slow.
- **Cause:** the filters' classes were stand-ins with no name to be found under. Each bundle unpickled every generator again.
- **Fix:** stand-ins pickle as their lists of names. A fork uses the interpreter's untouched copy of a generator as it is.
- **Tests:** `test_a_task_can_pickle_its_filters_of_warnings`. The speed has none. In one run on busy cores, 500 tasks with a list of 500 generators took 6.8 s, against 15.8 s before, and 5.9 s with no generator.
- **Cost:** none.
