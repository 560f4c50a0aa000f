# An OpenMP region within another had the wrong team

**Showed** as wrong sums, with no error: within a region of one thread, as from `if (false)`, or where a team's thread set the inner size itself.

**Found by** a tester (model) of the clients. The second came with the fix for `bodies/openmp_inner_size_of_one`.

**Cause.** Any inner region got one thread, though only a region with a team counts against `main`'s limit on nesting. Whether to refuse went by
one size, which `main` had measured for the second level.

**Fix.** A worker follows OpenMP's own rule. It gets `main`'s limit and each level's size, and counts the teams around a region, with those that it has left
out. A region that would have a team in `main` is treated as an outermost one if there are none, and otherwise refused.

**Tests.** `bodies/openmp_within_one_thread`, with ten shapes.

**Cost.** Such an inner team starts new threads each time, as it does in `main`. Each launch of a program that uses OpenMP runs an empty region of one thread in the caller.

**Later.** A tester (model) of this fix found that `OMP_THREAD_LIMIT` didn't reach a body, nor the levels and their sizes a thread that it starts. They now do,
for eight levels on such a thread.
