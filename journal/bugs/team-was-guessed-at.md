# An OpenMP team was guessed at, and escaped its step

**Showed** as a quarter of an ensemble's mean (`bodies/team_size_from_the_environment`), and as a failed step that saved 6 of its 8
increments (`bodies/team_writes_outside_its_step`).

**Cause.** A body's region had one thread unless something showed that the program relied on more, and `OMP_NUM_THREADS` is no such sign.
An open step was known only to its own thread.

**Fix.** A region always has `main`'s team. Each thread of a team takes on the step or loop of the thread that started the region
(`caller/library/crew.hpp`). A team that Tarn did not see start may not use arrays while a step is open.

**Tests.** Those two, and `bodies/team_belongs_to_its_step`, which has tasks, inner teams and inner steps.

**Cost.** Every body with a region now oversubscribes its node, unless `OMP_NUM_THREADS` is 1. That was not timed.
