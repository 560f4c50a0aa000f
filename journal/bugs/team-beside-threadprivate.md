# An OpenMP region had one thread beside `threadprivate` values

**Showed** as a quarter of a mean (`bodies/openmp_team_beside_threadprivate`).

**Found by** a tester (model) of the fix for openmp-team.

**Cause.** Only the calling thread's variables travelled. So a region got no team if `main`'s other threads had set theirs, or if the loop
was serial in a program with any.

**Fix.** The other threads' variables travel too, and come back from a serial launch (`ambient/team_values.hpp`). What those threads allocate
in `main` is tracked, so that their vectors can go with them.

**Tests.** The case, and `bodies/openmp_members_keep_values`.

**Cost.** In a program with `thread_local` variables, a team's allocations in `main` take a lock, and each region in a body copies its members'
variables twice. A team's scratch space counts toward the limits on what travels once for each thread, so a loop that ran with one thread can now be
refused by name. Launches and their outcomes have a new field.

**Tried.** On paper, refusing only the regions that don't share out their work. That leaves wrong answers where members have different values, such as seeds.

**Later.** A tester (model) of this fix found that looking at `main`'s team made one, which hung a forked child, and that members' destructors never ran
(`bodies/openmp_team_is_unseen`). It is now looked at only if there is one, and the destructors go to `main`'s threads. From before, an initialiser's writes to the team's
variables were dropped, and nested regions and those on a body's own thread had the wrong size (`bodies/openmp_in_odd_places`). Nested teams are refused by name,
but not an inner region that has one thread in `main` too (`bodies/openmp_inner_size_of_one`).
