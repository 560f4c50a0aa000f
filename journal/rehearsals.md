# Telling whether an initialiser only gives a value

A loop may start again in parallel with a static's value in place only if the initialiser has no other effect on its iteration.
We run that iteration both ways, from within the first call of the guard, and compare what leaves it: array writes, its value, output,
statics and the thread's state.

| option that lost | why |
|---|---|
| run every loop that reaches an initialiser serially | one `static const` table would give a large loop a single core |
| watch the initialiser for writes, output and modes | it is inlined, so a change to a local variable, such as a draw from a generator, can't be seen |
| run that iteration in a launch of its own, and leave it out of the parallel one | every form of loop and reduction would need a hole in its domain |

Padding in a value can make the trials differ. That costs time only.

## What follows the two trials

| the trials | then |
|---|---|
| do the same | the loop starts again with the value. All that the rehearsal has read joins its read set |
| differ, print, or leave the thread's state changed | the loop runs in the caller this once, and says so |
| change another static, or come after an iteration that has | the loop is serial from then on, as earlier iterations must not see the change. So is any loop that is rehearsed in a stripped executable, whose variables have no known bounds |

A stencil or a reduction along axes is rehearsed in its serial form, which is an ordinary loop over its indices. A single `on`
just runs in the caller.
