# The targets of release 0.6.0

This has every numeric target that was set for 0.6.0, and everything that it had to show. [Performance](../docs/performance.md) gives the commands, hardware and ranges.
"Before" is release 0.5.0, commit 9ccf3457. A figure with no commit is from [the last runs](#the-last-runs). "Busy" marks a figure from a machine that had other work, where only large factors can be trusted.

## The nightly run on many machines

Each machine has four cores and one node of two threads. These are single runs, and [where the time goes](where-the-time-goes.md) has them all.

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| Weak scaling with 400 MiB each, on 32 | 90%, from 76 | 69% (06822f08) | **Missed,** and level with 0.5.0, which had 71% on the same machines. [Machines wait for whichever is starved](where-the-time-goes.md#the-eighth-question). An earlier build had 46% |
| The same on 128 | 70%, from 30 | under 31% (3386bdd2) | **Missed.** Each scattered step waits for the stencil's save, and [none of the cures applies in memory](where-the-time-goes.md#what-stands-in-the-way) |
| That run's speed over expert MPI's | 6, from 3.0 | not measured; 4.2 on 32 | Probably missed on 128, as the scaling is no better |
| With 1,600 MiB each and `--memory 400M`, on 128 | 75%, from no end | 52% (3386bdd2) | **Missed,** but it ends. A starved machine must still take in its own traffic. Tried: [lots](lots.md), [direct links](records-by-range.md), [lent tiles](lent-tiles.md), [early sweeps](sweeps-without-barriers.md), [hedged reads](slow-replicas.md) |
| Steps replayed in it without a real fault | none | none | Met: [slow spells](slow-spells.md). The run in memory replayed one, for a worker that was silent for 5.8 s |
| That run with a late power cut, time over calm | 1.15 | 1.26, on 32 (b7532f2b) | **Missed,** and not run on 128. [Repeating the loops](where-the-time-goes.md#the-sixth-question) took as long as running them |
| The same sizes on 400 | 60%; 65% | not measured; 27% (33ae967a) | These were to follow success on 128 |
| Sets of 8, time over before | at most 1 | 0.88 in memory (06822f08) | Met on those machines. On another set an earlier build had 1.13 |
| The nightly on 1,000 nodes of one machine, calm and with a namespace cut off | right | right in 68 s and in 89 s (d358a5a1) | Met, in one run each, with the stores in memory |
| The cost model's points within 10% of the best | 33 of 36 | 32, from 35 in 0.4.0 | **Missed** by one. Four even points with calls of 1 µs had 1.11 to 1.20. The cause was not looked for, but the model now uses [the node's link rate](records-by-range.md#one-link-rate). Slower links were not run |
| A pause of 2 s and a slower link shift decisions | within seconds | not measured | |
| A link of 0.3 to 2 Mbit/s is judged | within seconds; no wait over 4 s | 1.1 to 2.2 s; one wait of 6.5 s in 40 faults, busy | **Partly met.** [Five causes were cured](full-links.md), and the case stays open |
| The uneven bed stalls the old code | stalls | no cycle in 66 s, against 30 s now, busy | Met with the fleet's verdicts alone, but [not with its stolen time too](slow-spells.md#what-it-gains) |
| Four cycles on 30 TB and on 120 TB, by estimate | 15; 90 minutes | 19; over 170, at the scaling of 128 machines | **Not shown, and missed by** [the estimates](../docs/performance.md#estimates-for-30-tb-and-120-tb) |

## Slow and lost machines

The first five rows are times over the ideal on 8 nodes: the median, and the worst in brackets. They are in memory, and then at four times memory.

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| One node at half speed, seen; unseen | 1.15 | 1.15 (1.17); 1.02 (1.02). Beyond memory 1.01 (1.26); 1.15 (1.16) | Met by the medians, with nothing to spare: [homes follow the work](lots.md#homes-follow-the-work). Cores that are slower but never taken away were not timed |
| One at a quarter, unseen | 1.3 | 1.05 (1.05), from 3.1. Beyond memory 1.63 (1.64) | Met in memory. **Missed** beyond it, probably as the first stencil's input is [only at its slow home](lent-tiles.md#what-went-wrong-on-the-way) |
| Slow spells everywhere | 1.15 | 1.18 (1.51), from 1.25. Beyond memory 0.96 (1.09), from 1.53 | **Missed** in memory, where [nothing is lent](lent-tiles.md#what-is-left) within a loop. Met beyond it |
| A node killed late | 1.15 | 1.21 (1.29), from 1.29. Beyond memory 1.05 in one run, from 1.20 | **Missed** in memory. A step's first loss replays its stencil, since [lots cost too much when calm](lots.md#which-loops-run-in-lots-only-while-workers-keep-being-lost) |
| A worker killed every 3 s | 1.3 | 1.92 (1.95). Beyond memory 1.17 in one run | **Missed** in memory. A resumed loop [sends its sealed writes again](repeating-scattered-loops.md#what-is-left) |
| The same with steps of half a minute | the same | not measured | The steps above take about 4 s |
| A calm run, time over before | 1.05 | 1.12; 1.07 beyond memory | Not shown: the ranges overlap, and the runs' neighbours differed |
| One slow disk or link of 16 | 1.25 | not measured | A worker still reads from its own slow disk |
| Long stencils, dense and scattered loops end while workers keep dying | they end | they end | Met: `step_starts_again_at_each_fault` is an ordinary test. Steps of many small loops still start again |
| A connected Dask graph keeps its finished tasks | kept | not built | **Missed** |
| Few costly iterations spread over all nodes | spread | one of four nodes runs 14 of 48 | Met: [lots](lots.md#few-costly-iterations) |
| What decides which try counts is simulated, and drawn bodies agree with lots on and off | tests | they pass | Met for [lots](lots.md) and [resumed loops](repeating-scattered-loops.md). Hedged reads have no drawn comparison |
| Stand-ins, graces, `welcome_back`, `can_improve_on` and `WritingHabit` are deleted | gone | they remain | **Missed.** Most loops [still run at their homes](lots.md#which-loops-run-in-lots-only-while-workers-keep-being-lost) |
| A night of faults beside 19 programs, time over alone | 2, from 4.5 | over 3 | **Missed.** The benchmark was stopped after 200 s, of which the run alone took 44, so its lines were not checked. Nothing was tried since [the last account](classes.md#the-night) |

## What a machine pays

Costs are for each GB of field and cycle, at four times memory. [The budget](machine-budget.md) has the floors, each step's gain, and what twice MPI would need.

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| Core-seconds with AVX-512 | 12, from 15.8 | not measured | The idle machines have only AVX2 |
| Core-seconds with AVX2 | 14, from 18.4 | 16.8 on a full machine, where 0.5.0 took 18.2 | **Missed.** No one part dominates: [what failed](machine-budget.md#what-failed-or-was-not-built) |
| GB of disk with `--memory 730M` | 2.7, from 3.31 | 2.93 | **Missed.** A cycle still makes [two passes](machine-budget.md#what-stands-in-the-way) |
| Seconds of a worker's event loop, with 16 threads | 0.5, from 1.0 | 1.08 in one run, where 0.5.0 took 1.24 | **Missed.** Many blobs in one message was not built |
| The scale model's seconds | 100, from 132 | 127, where 0.5.0 took 140 | **Missed.** Its stencils wait for the disk, although [fewer blocks are read twice](machine-budget.md#blocks-that-were-read-twice) |
| That over its time in memory | 1.4, from 1.77 | 1.80, where 0.5.0 had 1.86 | **Missed,** for the same reason |
| GB of link | no more than before | 1.13, from 1.14 | Met |
| The medium run, speed over expert MPI | 1.5, from 1.14 | 1.05, with AVX2 and a disk of 2 GB/s | **Missed.** [The bodies alone](machine-budget.md#what-twice-mpi-would-need) take 2.3 s |
| Sixteen times memory, time over in memory | 2, from 2.4 | 3.4, in one run | **Missed.** With 100 MiB a node [hardly a band of tiles fits](machine-budget.md#blocks-that-were-read-twice), and the disk moves 7.65 GB. The 2.4 was with 130 MiB and eight cores |
| The gains hold on rough data; on float32 | they hold | 16.0 and 17.4 s, from 18.4; not measured | A small gain in time, and none in bytes: 6.55 and 7.01 GB, from 6.52 and 6.57. The nightly has no form with floats |

## Lines, tiles, scans and sorts

The first four rows are times over plain C++ on one core, on three nodes with a core each (b7532f2b). [Lines and tiles](lines-and-tiles.md) has the runs and what was tried.

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| Tridiagonal solves, as written; with lines | 1; 0.6 | 1.3; 1.0, from 3 | **Missed.** Strided copies of columns, and first touches of memory |
| A mesh, likewise | 5; 2 | 17; 5.5, from 127 | **Missed.** Whole blocks are copied for a few neighbouring columns |
| Poisson, likewise | 4; 1.5 | 1.6; 1.2, from 9 | Met, with a slower transform on both sides than the study's |
| Sort | 0.7 | 0.41, earlier | Met |
| Writing by column; by row, time over by element | 2 | 11; 8, from 40, earlier | **Missed.** Each write [calls the library](lines-and-tiles.md#runs) |
| A running total by `forall`; by `scan`, time over a saved map | 3 | 2.3; 1.1 | Met. A scan of one long line takes 2.4 on eight nodes, and took 5.4 on three |
| A running total beyond memory | ends | 3.7 s, earlier | Met |
| A mean along a growing axis beyond memory, time over in memory | 2 | about 3 in C++, and 1.5 in xarray, busy | **Missed** in C++, whose [copying loop is lent](lines-and-tiles.md#reductions-along-the-days-of-an-array-that-grows) |
| Sums along an axis; a skewed group-by, speed over a hand-written loop | 0.5; 0.25 | 0.16; 0.09, in one run | **Missed.** Sums use [the body's general version](lines-and-tiles.md#sums) |
| Exact quantiles | a few passes | 3 to 6 | Met: [quantiles](limits-and-quantiles.md#quantiles) |
| Two untuned programs | timed | `covariance` 0.41, `hot_spells` 0.64, earlier | Done |
| Drawn bodies and the fault test cover the new calls; a Fortran example and a page on speed | exist | they exist | Met, but the copy along a growing axis has no fault test |

## Small steps

These are on six cores, with the save (b7532f2b). [Resident steps](resident-steps.md) has the runs and what was tried.

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| `shallow_water` as stencils; as `forall`, speed over one core | 3 | 2.1; 1.7 | **Missed.** The first launches, the fetch and the save remain |
| The same, time over OpenMP's | 1.5 | not measured | |
| `cg` | 2, from 0.3 | 0.67 | **Missed.** Its bodies take under 0.1 s, and starting workers and saving the rest |
| `flood_front` | 1.1, from 0.15 | 0.88 | **Missed,** for the same reasons |
| `work_list`; `sparse_edits`, in seconds | 0.3; 0.2 | 0.34; 0.32 | **Missed.** A step [pays for launches](resident-steps.md#the-price-mended) before it fetches |
| A loop of 300 scattered updates in a step | 30 µs | not measured | |
| The same on the embedded cluster; a gain behind shaped links | the same; a gain | `cg` 0.27 s, from 1.25; `cg` gains and `sparse_edits` loses, busy | **Partly met:** [slow links](resident-steps.md#slow-links) |
| Programs over 5% slower than before | none | `link_surfers` 48%, `pulse_fold` 27%, `climatology` 11%, `row_digests` 8% (dead8b2a) | **Not shown.** The causes of the first two were then mended (ca303393, 4b92f2f5), but no idle machine has timed that |
| Plans are deleted if interiors are as fast | | interiors took 1.3 to 2 times as long | So [plans came back](interiors-on-workers.md#why-plans-came-back) |
| Compiling, time over before | 1.3 | 1.2, by instructions | Met by that count, and not timed on an idle machine |
| Three untuned programs, at two sizes | timed | [timed](resident-steps.md#three-new-programs) | Done. `ocean_heat` stays on the workers, and loses to one core |
| Drawn bodies that give the serial bits | 20,000 | about 13,500, and then stopped | **Missed** in number. None was wrong |
| Planted mistakes in the pass that are caught | all | 22 of 22 | Met: [planted mistakes](resident-steps.md#planted-mistakes) |

## History, and years of use

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| Recording's cost to the nightly | under 1% | 0.4% of samples | Met: [history](history.md#results) |
| `tarn explain` names six planted causes on 16 nodes, and nobody when calm | 7 of 7 | 7 of 7 on 8 nodes, busy. On 16, calm, pause and kill were right | Not shown on 16 for slow cores, disk, link and rival |
| With a million arrays, a node's stall in a removal, a listing and a backup | 50 ms | 34, 42 and 38 ms with 900,000; 17, 59 and 82 with 200,000, busy | **Not shown:** [large catalogs](large-catalogs.md#results). A later run [failed while it made the arrays](#the-last-runs) |
| A step pays only for the arrays that it uses | so | a lone loop takes 5 ms among 7,300 opened, from 152, busy | Met for lone loops, and **missed** for steps, whose snapshot [can't widen](large-catalogs.md#choices) |
| A removal's cost is steady; 200 users keep 200 deleted arrays each | so | 2.8 and then 3.6 ms, busy; 40,960 are kept | Met |
| Old keys are refused after `tarn rekey`, and a kill during it does no harm | tests | they pass | Met |

## Losses and wrong answers

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| Known lost writes and wrong answers | none | none | Met: [each bug](bugs/) |
| Their cases are right five times running, with Debian's packages and the newest | 5 | the cases are ordinary tests | Five runs in a row of the final code were not made |
| Seeds of the counting job | 200 | 200, in two runs | Met. It fails without each of [eleven rules](ledger.md#measured) |
| A step's cost after 40,000 others | the same | 10 µs of the catalog, from 13 | Met. Whole steps were timed only up to 8,000 |
| The tutorial and examples run, and the nightly resumes a run of 0.5.0 | so | so | Met: [the ledger](ledger.md#measured) |
| An independent tester's other instances are fixed | all | one `std` was wrong, and is fixed | Met: [the check](check-of-the-cures.md#other-instances) |
| `./run bench dask`, time over before | 1.2 | 0.86 fresh, and 1.12 running | Met over the first 15 jobs, run once at half size. `own_function` takes 2.8 s in a running program, from 0.6, as [numba compiles again](processes-of-tasks.md#cost) |
| The hole in quotas | closed | narrowed | **Missed:** [known issues](../docs/known-issues.md#between-users) |
| The product's lines, for these cures | fewer | not counted apart | **Missed.** All of 0.6.0 adds about 17,000, against an aim of 12,000 |

## Quick to change

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| The gate, three times in a row | 20 minutes | 16:09, 18:31 and 19:19; 21:39 with packages to install | Met in time: [the gate](gate.md). The last test to fail by chance was [the sanitizer's mistake](gate.md#a-race-that-wasnt-one) |
| Streams are deleted, and one table gives the homes | so | so | Met: [the groundwork](engine-groundwork.md) |
| Two messages fetch data, one class holds blocks, and libelf replaces the parser | so | not done | **Missed.** Python's cycles of imports are broken, and Zydis is used |
| The nightly is no slower | 1 | 1.00 medium, 0.96 large | Met |

## The last check

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| The promises' standard pass and nine legs, on three new seeds | none broken | no loss or wrong answer; the standard pass held on three seeds | **Missed** in the other legs, for long waits and a needless error, which is mended: [the check](check-of-0.6.0.md) |
| `./run bench faults` | 500 faults | 551 faults, and no violation in 179,583 operations (114c957a) | Met |
| `.ci/run full` | passes | all passed but one test, which was stopped (e9301596) | That test was made quick, and passed alone. The run was not repeated after plans came back and the pager changed |
| The simulator | 50,000 seeds | all passed (a4cbaa35) | Met. Before that commit, seed 2208 had shown a gap in the simulated operator |
| The fault test on 1,000 nodes | 2 minutes | 7 faults, and no violation in 1,602 operations (114c957a) | Met |
| Real power cuts of one, several and all, while lots are uploaded | nothing lost | nothing lost in 60 cuts (e9301596) | Met: [the runs](where-the-time-goes.md#the-seventh-question) |
| Clusters and backups of every release open whole | so | so | Met: [the check](check-of-the-upgrade.md), with real programs of 0.5.0 |
| The README's commands in a new Debian 12; the package and `pip` | work | they work (e9301596) | Met, but only 151 of the tests ran there: [the check](check-of-the-upgrade.md) |
| The manual's words | 45,000 | about 44,000 | Met |
| A grown cluster, time over a founded one | measured again | 1.05, 3.2 and 0.64, on a starved machine | Not shown. With 48 nodes, the busiest used 1.10 to 1.17 times the mean processor time, against 1.08 to 1.13, where 0.4.0 had 1.65 |

## The last runs

| What | Commit | How |
|---|---|---|
| The medium and large nightly, and the programs | dead8b2a | Alone on the machine, in turn with 9ccf3457. That took 3.22 s (2.49 to 3.64) and 15.2 s (13.4 to 18.0) |
| Slow and lost machines | 2d0bda37 | Four benchmarks at a time, in turn with 9ccf3457. A limit on the whole benchmark's time cut the last cases beyond memory, and one late kill came after its run had ended |
| The two unseen slow nodes, in memory | 53c23614, with the rule of 06822f08 | Three clusters at a time. Before that rule they had 1.10 (1.27) and 1.01 (1.01) |
| The budget, the grid, the night, users, kernels and Dask | 6220886e | Five benchmarks at a time, which filled the machine |

**Runs that were worse, or failed:**

- A first try of the budget had two rigs on one real disk, with more traffic beside the new code. The scale model took 174 to 186 s, against 150 to 177 for 9ccf3457. We blamed the unequal load, and repeated it with equal loads and the folders in memory.
- `./run bench years 900000` failed at about 810,000 arrays, with `OutcomeUnknown`, as two of the catalog's three nodes were not answering. The machine may have run short of memory. The cause is not known, and a second try did not get that far in its time.
- Beside 20 programs, a small loop's 99th percentile was 710 ms, and a reserved run took 1.44 times its time alone. On an idle machine 0.4.0 had 84 ms and 1.11. 9ccf3457 was not run, so **a regression is not ruled out.** A tiny saved loop on eight nodes took 57 ms on that shared disk.
- The last timing, of 52ca9299, fell on a machine whose cores waited 1,834 s for their host in a run of 326 s. Plain C++ took up to four times as long there, so we discarded its times. The 32 programs' cases that ended were right. The medium nightly's benchmark printed nothing in its 50 s, which included compiling its peers.
