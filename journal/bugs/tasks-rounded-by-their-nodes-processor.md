# A task's last bits depended on its node's processor

- **Found by** reading.
- **Showed:** it was not reproduced, for want of unlike processors.
- **Cause:** NumPy on an older node used other kernels, and OpenBLAS chose its own.
- **Fix:** interpreters start with the program's choice for OpenBLAS. One whose NumPy or OpenBLAS then differs from the program's refuses the graph.
- **Tests:** `test_a_node_that_lacks_the_programs_instructions_refuses`, which switches them off in the interpreters.
- **Cost:** a program on a newer machine than its nodes must be started without the newer instructions.
- **Later:** [MKL, BLIS and numba](other-libraries-chose-code-by-the-processor.md).
