# Fortran

`ALLOCATE` calls `malloc`, and only `new` in `main` was tracked, so a body that used such a table failed. `malloc` now takes
from the same arena. That is safe only while `free` is Tarn's, since any library may be handed the block, so it is off under
a sanitizer or another allocator.

Tables are often larger than the 1 MiB that travelled. Raising that for all would cost every loop of a program with a large
global vector 1.3 ms a megabyte, used or not. So the limit rises, to 64 MiB, only once a body has faulted on such a block. An
8 MB table in place of a 10 kB one takes the large example from 0.56–0.69 s to 0.72–0.85 s, with filling it and the second try.

`STOP` ends in libgfortran's own `exit`, by when its text has been printed. Redirecting the calls that gfortran emits gives the
text itself.

Looking at the object files showed two things. gfortran calls glibc's vector `sin` at `-O3` without `-ffast-math`, which a
serial program does too, so it is left. And `matmul` goes to libgfortran, even with a high `-finline-matmul-limit`, which picks a
version by processor. So the mathematics fingerprint now holds the processor's features if a program imports it.
