# A Fortran main program's options did not reach bodies

**Showed** with `-fno-sign-zero`, as a body that wrote `-0.0` where `main` wrote `0.0`. **Found by** a tester (model) of the clients.

**Cause.** The main program passes such flags to `_gfortran_set_options`, and a worker never runs it. Only the byte order and record markers travelled.

**Fix.** The whole list travels, with the standard and the bounds checks. Its backtrace option is turned off, as it would replace the worker's signal handlers.

**Test.** `bodies/fortran_main_sets_options`.

**Cost.** Seven more numbers in each launch of such a program.
