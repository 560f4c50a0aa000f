# The manual's last caveats

Each of these was a line in the manual that excused a wrong number or a leak.

| caveat | rejected | chosen |
|---|---|---|
| a stencil's static took any iteration's value | ordering the tiles: a rehearsal on one node can't hold other nodes' output, and the initialiser may first be reached in a late sweep | the sweep as an ordinary loop over elements. Only the sweep that reaches the initialiser is rehearsed. It also lets a stencil run serially |
| parallel loops dropped exception flags | joining the workers' flags: lanes, halos and the runtime raise some that no iteration does | a flag that `main` has cleared makes the loop serial only if it is raised. Testing one that it never cleared is an error |
| a step's name lasted a week | keeping all for ever | it lasts as long as an array that it wrote |
| a name followed a renamed array, so a rerun left the new one empty | letting it lapse on a rename, which applies the step twice to a job that opens the new name | the record holds the arrays' names, and a skip fails if another array has one |
| a killed import held its quota for a day | a shorter time for all pending arrays: replaying an old log would then remove a slow import that had succeeded | a new prefix, with a lease of ten minutes |
| `tarn::remove` left coordinates | removing them at once, which loses them in describe, remove, create | the catalog removes them a day later |

The flags were first tested after a fiber had stopped, and none was ever seen: the switch of stacks of the time restored MXCSR.

A later round of 32 small bodies, each using one piece of the C or C++ library's state, found 16 that gave another number with no error.
The standard input, `pthread_getspecific`, `openat`, `realpath`, `system` and `popen` are now refused. A file in `$TMPDIR` makes the loop serial.
OpenMP's thread count, the format of `std::cout` and the constants of `erand48` travel. Two remain: a walk through `environ`, and exception flags
read with `_mm_getcsr`. Neither makes a call or touches a page of its own, and refusing every program that holds one would refuse those that use it only in `main`.

A capture with a `mutable` member is a third, and is not mended. Copying a `constexpr` object that has one is ill-formed, which would make it a
compile error. clang 23 tells, clang 14 only if the member is one level down, and g++ 12 and 16 not at all. Write protection misses the
copies that a kernel makes on its stack.

What a shipped `on` printed was lost if its worker had already answered the caller. Asking every worker again would cost each loop a round trip, so
the output goes back with the call's result, for one `poll` a batch.
