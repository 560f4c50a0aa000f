# Fortran's IEEE modules went unnoticed in a body

**Showed** as a flush-to-zero mode that was lost (`bodies/fortran_sets_a_mode`), and as an `ieee_get_flag` that missed what an earlier iteration had
raised (`bodies/fortran_tests_a_flag`). **Found by** a tester (model) of the clients.

**Cause.** libgfortran uses the registers itself. A program was taken to set modes only if a procedure had its own `use`, and not if its module had. Tests of flags were not watched at all.

**Fix.** Any `ieee_set_` routine counts as setting modes. Workers redirect the calls that test and clear flags, and note which flags an iteration has cleared.

**Tests.** The cases. `bodies/fortran_flags_stay_parallel` guards the loops that were right, and passes without the fix too.

**Cost.** Such a program reads the modes after each iteration that is not dense. A loop that tests a flag which it has not cleared is serial.
