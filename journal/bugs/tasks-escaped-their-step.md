# OpenMP tasks escaped their step

**Showed** as a failed step that saved 29 of its 48 increments. A serial loop or an inner step with such tasks hung.

**Cause.** A team belongs to the step in which it started. If one of its threads began a step later, the others ran that step's tasks
as no part of it. They wrote straight to the store, or waited for the locks or the turn that the step held.

**Fix.** A thread runs such tasks itself, at once (`openmp::OwnTasks`). A team that starts within the step still shares them.

**Test.** `bodies/tasks_belong_to_their_step`.
