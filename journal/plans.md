# Plans for repeated loops

Plans were deleted once, in favour of [interiors](interiors-on-workers.md), and came back because those were slower.

## Problem

A wrapped `forall` ran in scalar dense rows, with a division for each neighbour, and left them at both ends of every row. `shallow_water forall`
took three times as long on four cores as plain C++ on one.
So a worker *inspects* a repeated loop, by a version that notes every access and computes no value. In later launches the *n*-th read takes the *n*-th remembered address.

## Choices

| question | taken | passed over, and why |
|---|---|---|
| which captures an index rests on | start with every word of the state on the guard page, and add each one that faults | calling those words free that differ between launches, as a trial did. Arrays that are swapped then look free, and padding must be cleared first |
| what has a plan | each piece | the whole of a worker's loop, as the trial did. That served one thread, and no launch that had lent anything |
| homes | a plan names parts of blocks, and a *supply* says where they come from | homes in the plan. Each new leader would cost an inspection |
| when to inspect | after 3, 6 or 12 launches, if those have cost 40 ns for each iteration beyond 2 a launch, or else after 24 | [at any launch in between](#workers-inspect-together). At the second. An inspection costs several ordinary runs. Counting a whole convoy's time had the nightly's statistics inspected in its fourth cycle, for no gain |
| much of another home's block | a copy, which the step's next launches keep | always halos. A table of coefficients would travel at each launch |

Dense rows are not needless: they serve a loop's first launches, and bodies that have no plan.

## What it gains

`shallow_water forall` at the large size, on four nodes and four cores of a busy machine, took 2.1 and 2.3 s, against 6.9 before. One core took 2.1 to 2.7.

On eight idle cores, in turn with 0.3.0, it took 1.92, 2.82, 2.32 and 3.45 s, against 5.63, 5.62, 6.01 and 5.68. One core took about 1.9, so the aim of 3.5 times that speed is far off.
The stencil form (2.6 to 3.2 s), `cg` (1.0 to 1.1), `mesh_tracer` (1.5 to 2.3) and `row_digests` (0.29 to 0.48) were level with 0.3.0.

## Workers inspect together

On an idle machine, the kernel `forall-fixed` ran at 38, 35 and 144 million iterations a second a core, against 100 to 136 in 0.3.0. Each worker inspected once its own launches had
wasted enough, and a launch waits for its slowest worker. In a trace of 16 workers they chose seven different launches, so the loop paid for seven inspections in turn.

With only 3 and 24 launches to choose from, all 16 chose the same, and that kernel ran at 88, 149 and 153. But the wrapped `forall` then waited too long for its plan, and fell from between 151 and 194
to between 61 and 78. So the choices double: 3, 6, 12 and 24. Workers whose times are within a factor of two choose at most two of them. Having the caller decide would make it one, but needs each worker's times in every reply.

With those four choices, on an idle machine, the wrapped `forall` ran at 198, 136 and 181, and `forall-fixed` at 90, 90 and 158. `shallow_water forall` took 3.85, 3.49 and 2.55 s.
On other such machines it had taken 2.07 to 3.19 s with a free choice, and 2.38 to 3.74 with two choices.

## What kept the planned stage from being vectorised

| cause | cure |
|---|---|
| a version's stated fact is an exit from the loop until late, so loads of the streams were not moved out | state it before the loop too, and copy the streams to a local |
| the row's length had an enumeration's type, of which g++ can't count iterations | a plain integer |
| `if (x == 0) return`, though the box is known to write | **none found.** g++ 12 keeps the test until after its vectoriser. Such a box runs without checks, but one element at a time |
| `x > 0 ? a(y, x - 1) : 0` makes a stream's number vary | **none found**, likewise |

## Compiling

Most of what stages cost was a mistake. `is_in()` ended in `&&`, which is a branch, so a version's denial of the others never reached its accesses. Each of
a body's copies kept the dense and staged forms until after the dearest passes. For one body of 13 reads, `run_row` had 16,393 lines after the early passes, and has 3,505 with `&`.

| change | optimising three such bodies, in s and MB allocated |
|---|---|
| 0.3.0 | 2.2 to 2.5, 81 |
| with stages | 4.8 to 5.7, 206 |
| and plans | 7.7 to 8.3, 238 |
| with `&`; and a stage first calls a function that g++ has found never to return, if the body is impure or has five reads | 3.2, 184 |
| and no loop over axes in an element's constructor | 2.2 to 3.0, 157 |

The two changes of the fourth row were not timed apart. Inlining the staged form late, through a pointer, saved nothing.

| processor seconds at `-O3`, one run each | 0.3.0 | with stages | now |
|---|---|---|---|
| `shallow_water` | 6.3 | 8.4 | 5.7 |
| `cg` | 3.2 | 4.6 | 4.3 |
| `mesh_tracer` | 2.6 | 3.2 | 2.8 |
| a scattered body that calls `std::stable_sort` | 2.1 | 3.1 | 2.5 |

Under AddressSanitizer, `tests/stencil/compiled/dense_rows.cpp` took 91 s, and 78 with these changes. It takes 38 without the dense versions, which a sanitizer ruled out anyway.

## What is left

- **Globals are compared whole.** A counter that `main` advances, or a stale pointer in a global's heap block, leaves a loop without a plan. A test that used GoogleTest never had one
  outside a step. Nothing yet shows that an inspection reads no global.
- **`sqrt` and `exp`** may set `errno`, so their bodies fail the proof of purity. They need a form without effects for the proof and the inspection.
- **Land masks** skip accesses by value, so the *n*-th read is no longer one place in the source.

## When a loop has a plan

| step | what happens | in `src/worker` |
|---|---|---|
| waiting | A loop is inspected after 3, 6 or 12 launches, if they have cost about as much as that will, or else after 24. Iterations of under 2 ns or over 4 µs never are | `plans/loop_plan.cpp` |
| inspecting | Each piece, of up to 8,192 iterations, becomes a few boxes in which every access takes one element after another, or stays put | `plans/piece_plan.cpp` |
| beginning a launch | One message asks each neighbour for the halos of all arrays. A block of which half is read is copied instead | `plans/supply.cpp` |
| running | Pieces that need no halo go first. A piece's writes count only once all of it has run, so the general version meets any crash at its true index | `execute/planned_runner.cpp` |

A plan serves a launch only if all that an index could rest on is the same.

| if this changes | then |
|---|---|
| a capture or argument | Only the words that the inspection loaded are compared. It finds them by starting with every word on the guard page. So a time step may change, and a shift may not |
| an argument, if any is a vector or a string, or all take over 2 KiB | the loop needs another plan |
| any global, an ambient setting, or the length or layout of the loop or of an array | the same |
| a home | the boxes stay, and the halos are worked out again |

A piece has no plan if an index, or whether an access is made, depends on a value that was read, as with a mesh or a land mask. Nor has it if it writes another element,
reads what it has written, or passes the bounds. A loop has none if its body has no stages, if its worker is paging, or if the program has set thread-local variables
or floating-point modes. A worker keeps up to 64 plans for each body, in a 32nd of its memory in all.
