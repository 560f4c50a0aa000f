# Fortran's vector mathematics was not compared between machines

- **Found by:** reading the code, which suggested that the layout could change a Fortran body's bits. It doesn't: the routine is compiled once, and sees only its own arguments.
- **Showed:** with a program whose processor seemed to lack SSE4.1, `y = exp(x)` in a body differed from `main`'s in 3,080 of 8,192 values, with no error. So did four with another table in `libmvec`.
- **Cause:** gfortran calls `libmvec` for a loop over an array, and only `libm` was compared.
- **Fix:** the fingerprint covers that library's code and tables, and the version that it has picked of each function in use. A node that differs refuses the loop.
- **Not chosen:** to keep gfortran from calling it, which would change the bits of programs that are right.
- **Test:** `engine/fortrans_vector_mathematics_differs_by_node`.
- **Cost:** such a program needs nodes with the same `libmvec`. One that is built for AVX-512 may also need the same kind of processor.
