# An OpenMP region had one thread where its code counted on four

**Showed** as a quarter of a column's sum (`bodies/openmp_team`).

**Cause.** Workers made every region inactive, but still gave `main`'s answer to `omp_get_max_threads`.

**Fix.** A body that is told or asks for a team's size gets real teams (`worker/openmp.cpp`). So does a region that goes by its thread's
number without asking the team's size, whose launch is then run again. Teams everywhere lost: each of a node's threads would have
one, and regions could no longer use arrays.

**Tests.** The case, and `bodies/openmp_team_asked_for`, which has Fortran too.

**Cost.** Such bodies oversubscribe their node, and fail if a team's other threads use arrays. A region is still missed if only
`main` was told the size, and the region either asks for it as well or never asks for its thread's number, or is compiled by clang.
