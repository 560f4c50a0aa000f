# A sum had other bits in another version of its body

**Showed** under `#pragma omp simd reduction` (`bodies/omp_simd_sum`), and under `#pragma GCC optimize("fast-math")`.

**Cause.** Those let the compiler sum in as many lanes as it has, and a body's versions are compiled for different vectors. A version with no
arithmetic of its own also took on the options of the body that was inlined into it.

**Fix.** In a file that is compiled with OpenMP, a body or stencil has one version. With clang, whose pragmas can't be seen, all versions
have one width. With g++, each version has some dead arithmetic, which keeps it strict; and if the pragma covers Tarn's headers too, the
file is refused, as it is for `-ffast-math`.

**Tests.** The case, and `bodies/fast_mathematics_pragma`. None runs clang.

**Cost.** With `-fopenmp` or `-fopenmp-simd`, the rows of a `forall` are not vectorised. With those or with clang, stencils and lanes use only
the vectors that the file is compiled for. Not measured.
