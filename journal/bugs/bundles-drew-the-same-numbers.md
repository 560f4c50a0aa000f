# Bundles drew the same numbers in C, and runs at an import

- **Found by:** an independent model tester.
- **Showed:** every chunk had the same noise from `rand()`. A package that drew its seed as it was imported had the same in every run. SymPy was refused for its own generator.
- **Cause:** only Python's generators were seeded, and an import's by its name alone.
- **Fix:** C's, gfortran's and SymPy's global generators are seeded for each bundle. An import's seed comes from the graph's, and belongs to its thread. A library's own generator is left to the witness, whose tasks share a process.
- **Tests:** `tasks/tasks_draw_the_same_noise_from_c`, `every_run_draws_the_same_at_import`, `task_cannot_use_sympy`, `test_tasks_witness.py`.
- **Cost:** a fork lists its libraries after each import.
