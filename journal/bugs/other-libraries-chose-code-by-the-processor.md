# MKL, BLIS and numba chose their code by each node's processor

- **Found by** reading.
- **Showed:** no two nodes here differ. With NumPy on BLIS, `a @ a` changed in its last bits when BLIS was made to choose another processor.
- **Cause:** only NumPy's and OpenBLAS's choices were fixed.
- **Fix:** interpreters start with the program's choice for BLIS, which is then compared like OpenBLAS's. numba gets a target that follows from the instructions that NumPy uses, which every node has. MKL gets `MKL_CBWR=COMPATIBLE`, its one setting that holds for any maker's processor.
- **Test:** `test_numba_and_mkl_are_not_left_to_choose_by_the_processor` checks the settings. No test's packages include these libraries. BLIS and numba 0.68 were run once, and took the settings. MKL was not run.
- **Cost:** MKL is slower in tasks unless you set `MKL_CBWR`. That was not timed. Its last bits, and numba's under `fastmath`, may differ from those in your program.
