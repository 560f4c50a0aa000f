# numba differed on the nodes

- **Found by:** an independent model tester.
- **Showed:** functions that were compiled with earlier globals got the last ones. Nested parallel loops aborted, `prange` drew unseeded numbers, and numba warned that it could make no lock.
- **Cause:** functions are compiled again on the nodes, whose `workqueue` has a thread of its own and allows no nesting.
- **Fix:** a function whose typed code has another value of a global than the present one fails the task that uses it. On the nodes `parallel=True` compiles a plain loop, as a task has one thread. Its lock is a thread's.
- **Tests:** the three cases in `tests/bugs/newest`.
- **Cost:** none known.
