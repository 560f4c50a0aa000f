# A task's NumPy started with other settings than its program's

- **Found by:** following up the manual's caveat on other processors.
- **Showed:** with the program's newer instructions switched off, `np.exp` gave other last bits in a task. With `NPY_PROMOTION_STATE=weak`, a task's result had another type.
- **Cause:** an interpreter imported NumPy before it had the program's environment, and NumPy chose its variants by the node's processor.
- **Fix:** interpreters start with the program's variables for NumPy and BLAS, and without the instructions that the program's NumPy doesn't use.
- **Test:** `test_numpy_starts_as_the_programs_did`. No test has had really unlike processors.
- **Cost:** nodes that are newer than the program's machine may be slower.
- **Later:** nodes that lack some of those instructions [refuse](tasks-rounded-by-their-nodes-processor.md).
