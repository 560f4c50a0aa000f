# An OpenMP region could have its team or use arrays, but not both

**Showed** as a quarter of a mean (`bodies/openmp_team_told_to_main`), and as a refusal of a body that 0.2.0 ran
(`bodies/openmp_scratch_by_thread`).

**Found by** a tester (model) of the fix for openmp-team.

**Cause.** A team's other threads could not use arrays, so a team was given only on evidence from the body itself.

**Fix.** They can now, in turn, through the body's scheduler (`execute/team.hpp`). A team is then never wrong, and is given whenever the
program may know its size. LLVM's runtime, which has always ended its worker, probably for want of `/dev/shm`, is refused by name.

**Tests.** Both cases, `bodies/openmp_team_uses_arrays` and `bodies/openmp_threadprivate`.

**Cost.** Such programs oversubscribe their nodes, each access in a team takes a lock, and a floating-point `reduction` varies from run to
run as it does in `main`. Workers' teams wait passively.

**Tried.** Running the members in turn on one thread would keep the bits, but needs its own barriers, schedules and `threadprivate`. Teams
for all programs would cost every one its speed and bits. By reasoning alone, teams beside `threadprivate` state would give wrong sums, as the other threads' values
neither travel nor come back. They [travel now](team-beside-threadprivate.md).
