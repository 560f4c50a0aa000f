# A Fortran internal procedure could not be passed as an argument

**Showed** as a loop that always failed, with a false report of a stack overflow. **Found by** a tester (model) of the clients.

**Cause.** gfortran puts a few instructions on the stack for such a procedure, and marks the program as needing that. The fibers' stack ignored the mark.

**Fix.** It can be executed if any module of the program has the mark, as the program's other stacks can.

**Test.** `bodies/fortran_internal_procedure`. **Cost.** None for other programs.
