# Vectorising a plain loop

## Problem

In a `forall` any read may miss, call the runtime and come back. So the compiler hoists nothing and vectorises nothing.
The nightly's statistics took 0.36 s to MPI's 0.05, and a stencil as a `forall` was 17 times as slow as the stencil form.
An index is a plain integer, so the library can't see `x - 1` by overloading.

## Options

| option | verdict |
|---|---|
| a window on one block, as `on` has | reasoned only. Each read keeps a test of its index, and g++ 12 vectorises no loop with an early exit |
| read zeros on a miss, note it, and run the row again | reasoned only. A body that iterates to convergence might never end on false values |
| a `const` function that finds a row's address, or jumps out | reasoned only. It is hoisted only if it runs in every iteration, and an unused read out of bounds would go unreported |
| **ask the compiler whether the index less the loop's own is a constant** | chosen. Such a read checks its whole row, which is the same test in every iteration. After one iteration has passed it, the compiler drops it |

## What went wrong

Each of these was found by reading the code that g++ 12 made for ten small loops.

| attempt | what happened |
|---|---|
| `const bool known = __builtin_constant_p(x)` | always false: the language evaluates it at once |
| marking the dense version by a store to a thread-local | lost after any `if`, as the dead general branches still seem to overwrite it. A `const` function that is assumed true survives |
| running just the first iteration apart | no use to a body that begins `if (y == 0) return`. The first that writes is now the one |
| leaving the thread-local stores to be moved out of the loop | they never are. Ending the object's lifetime makes them dead |
| `&&` between the bounds of each axis | one invariant test stayed in a loop of rank 3, and stopped it vectorising |
| counting a pause in iterations handed over | an abandoned iteration used up a whole row's worth, so one remote row doubled the pause to its limit |

The way in which an access finds its version now serves [calls too](body-versions.md).

## What is left

Alternated with the version before, the nightly's statistics took 0.20, 0.21 and 0.23 s against 0.37, 0.37 and 0.38, with
quicker folds too. Compiling the first program went from 2.4 to 3.9 s, with other changes to the headers in between.

| body | instructions for an element |
|---|---|
| `b(k) = 2.5 * a(k) + 1` | 1, in vectors |
| a 7-point stencil of floats without branches | 1.4, in vectors |
| a 5-point stencil after `if (y == 0 ...) return` | 33, scalar |
| the same with `%` for its neighbours | 58, with two divisions |

A body with a branch was not vectorised: g++ learnt too late which way the first iteration went. And a `forall` passes over
memory once for each sweep, where the stencil form passes once for ten or twenty, so it would miss the aim of three times even in
vectors.

## Helpers and branches

`shallow_water forall` never ran densely, as its helper was left out of line in spite of `flatten`. g++ orders its early passes without
regard to the calls of an `always_inline` function, so `flatten` met a body that was not ready. The late `flatten` then stops at any clone.

| option | verdict |
|---|---|
| `-fno-ipa-cp -fno-ipa-sra` | It works, but only with both. It changes the user's whole program, and clang refuses the second |
| **no `always_inline` between a version and its body, with g++** (9932eac) | chosen. The bodies' samples fell from 183,000 to about 28,000 |

The first loop of a row could also fall into the second when it ran out, so the compiler did not know there that the checks had passed.

| instructions for an element | before | the first loop returns | and its `break` is likely (7d8cbd9) |
|---|---|---|---|
| five points, after a test of the row | 46 | 34 | in vectors |
| after tests of the row and the column | 59 | 40 | 23 |
| with `%` for its neighbours | 73 | 69 | 43 |
| with clamped indices | 37 | 37 | 37 |

Marking the second loop's own test as likely too stopped all vectorising. A branch along the row still does, since AVX2 has no masked
store for the bytes that mark written elements.

## An element's own `+=`

`u(y, x) += dt * f(y, x)` took the path of scattered exact sums: 32 ms on 1,024², against 1.2 to 1.6 for `u = u + ...`.

| option | verdict |
|---|---|
| read the element, and assign the sum | reasoned only. Another iteration's term would be rounded twice, and the loop would conflict as a reader does |
| **store the term in a second draft, and add that to the block when the writes are applied** | chosen. It took 2.3 to 2.5 ms, against 1.4 to 3.2 in the same runs on a busy machine |

A float's sum is rounded to odd as a double first, so it is rounded just once. A dense iteration may run twice, so it stores its term and doesn't add it.

## When a row leaves the dense version

| why it left the row | what the general version runs |
|---|---|
| reads up to 64 elements away cross the end of a block | that many iterations at the end of every row |
| another array's blocks are cut elsewhere | none: the row is cut there too |
| a block is not at hand, or the body writes another element or reads what it wrote | one iteration, then twice as many each time, and now and then one again, until 16 have run densely |
| the body threw or crashed | the rest of the loop, so the error has its true index |

A body with a destructor or handler, or with a call that the compiler can't see into, such as `on`, never runs
densely. The first iteration of a dense row runs twice.
