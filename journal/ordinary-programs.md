# Ordinary programs

## The problem

Timed together for the first time, at 26dc9f7, most of `bench/programs` missed their aims. Their profiles had few causes in common.
Samples below are of 0.4 ms, summed over 8 nodes of a busy machine.

| what a profile showed | where | change |
|---|---|---|
| Iterations were lent, copied their input, looked slower for it, and were lent again | `climatology`, `pulse_fold`, `band_gain`, `lens_warp` | Every loan is priced by the bytes that its iterations read (37d8282) |
| Runs of a block counted as scattered, because other arrays' misses came between. 49 million iterations were suspended | `regrid` | A miss that advances through its block counts in full, and blocks learn from each other (97ff100) |
| 40% of the time went in a hash table of increments that nothing read | `link_surfers` | They are set aside in a list (d4d64bf) |
| The body's helper was not inlined, so no row was dense | `shallow_water forall` | [See dense rows](dense-rows.md#helpers-and-branches) |
| Each element of a halo suspended an iteration, in up to four round trips | `cg`, stencils as `forall` | Prefetching, below |
| A loop of 64 iterations was 64 pieces, and a launch woke each thread twice | tiny loops | Pieces grow while they prove quick (5a66616); one wake-up (50fd9c0) |

These are seconds at the large size on an idle machine, one run each, in turn. The second column predates 50fd9c0 and 7d8cbd9.

| program | 26dc9f7 | 97ff100 |
|---|---|---|
| `link_surfers` | 4.17 | 0.81 |
| `regrid` | 1.52 | 0.47 |
| `pulse_fold` | 0.95 | 0.42 |
| `band_gain` | 1.05 | 0.65 |
| `climatology` | 8.19 | 5.30 |
| `lens_warp` | 2.30 | 1.55 |
| `cg` | 1.37 | 1.01 |
| `few_players` | 4.33 | 3.34 |
| `work_list` | 5.23 | 6.09 |

The other nine were within 10%. `mesh_tracer` was written afterwards, and nothing was tuned to it. On the busy machine its particles took
0.56 s against a653020's 3.52. Its sweeps took 1.87 against 1.70, with 35 MB of blocks copied against 513.

## Halos of a plain loop

A large `forall` stencil had become slower than in a653020, though its dense rows took the same time. The dealt layout gives a node
several runs in place of one box, so the loop fetched 2.6 times as many elements. Each suspended an iteration, for 550 ns.

| option | verdict |
|---|---|
| make suspending cheaper | built (a7085e5). Copying stacks fell from 3,364 samples to 676 in `work_list`. The round trips stay |
| fetch the faces of all neighbouring blocks at the first near miss | reasoned only. It needs no history, but guesses the radius and the axes, and serves only stencils |
| abandon the row, and run it again when its part has come | reasoned only. Each array still costs a round trip for each block |
| **fetch what the loop gathered the last time** | chosen. It also serves meshes and sparse matrices, and a loop whose reads change soon stops paying for it |

Alternately with a653020, the wrapped stencil now makes 83, 90 and 98 million elements a second against 84, 85 and 86, and the one with
fixed edges 121, 121 and 145 against 91, 97 and 97. The small wrapped one is still a tenth slower.

## What the misses owe to their floors

[The figures](figures-of-0.4.0.md#ordinary-programs) are from a machine where a bare round trip takes 0.09 ms and a sync 0.18. These
floors are sums of such costs, not measurements. They all lie below the aims, so it is our launches and copies that miss, and not the network.

| program | what it must do in turn | floor, s | aim | taken |
|---|---|---|---|---|
| `cg` | 735 launches and 245 halos | 0.09 | 0.30 | 0.97 |
| `sparse_edits` | 1,500 round trips | 0.14 | 0.42 | 0.91 |
| `work_list` | 6,000 round trips | 0.54 | 1.5 | 4.76 |
| `turnstiles` | 1,000 writes and 1,000 reads in each thread | 0.52 | 1.8 | 3.81 |
| `regrid` | move 270 MB, at 1.2 ns a byte on 8 cores | 0.04 | 0.07 | 0.36 |

An empty launch takes 0.24 ms on one node and 0.85 on 16. The caller sends each node its message in turn, and each worker goes from its
network thread to a body's thread and back. In `outside_calls`, 57% of the caller's event loop is in `sendmsg`. Not tried: a relay tree
below 32 nodes, running a tiny launch on the network thread, and one message for a snapshot and its read.

## Options that lost

| option | outcome |
|---|---|
| In a reduction along an axis, first call the body once for each cache line of four rows, so that their misses overlap (aeca60c) | 10,821 to 12,172 samples against 8,460 to 10,214. The load still takes 57% of the calling of the body |
| Prefetch the sum that an increment goes to, 12 ahead (1a3fb07) | Passing increments on took 1.28 times the body's time, against 1.02 and 1.14 without |
| Start no more iterations while many wait for one copy | Reasoned only. `regrid` would then wait for 700 copies in turn on each node |

## Wrong guesses

- **Suspending was slow because it reloads the floating-point modes.** Leaving those instructions out changed nothing.
- **Prefetching parked stacks was no use.** The first try changed nothing either. Its prefetches were in a function of their own, which g++
  evidently took for one without effects. Inlined, they removed four fifths of the copying's time.
- **Removing the suspensions would be enough.** The stencil then ran almost wholly in the general version. Pauses of the dense version
  were powers of two, as rows are, so each ended at a row's start, where the wrapped read missed again. Suspensions had kept them out of step.
