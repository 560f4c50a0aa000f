# A gate of 20 minutes

**Problem.** `.ci/run` took 3,577 s on 32 cores, and [scheduling had little more to give](quick-ci.md): its stages come to about 1,740 core-minutes.
Twenty minutes hold 640, so most checks had to move to a run that is made less often. [Checking a change](../docs/internals/checking.md) says which.

## What the gate costs

These were measured on a few cores of a busy machine, at loads of 16 to 60. The same clang-tidy job took from 20 to 33 s of processor time, by the load.

| stage | core-minutes | method |
|---|---|---|
| plain build | 105 | one cold build, which took 4:57 on 32 cores. So a third of the cores' time was idle |
| lint, in one pass | 153 | 20 of its 348 jobs, evenly spaced. All passes make 604 jobs |
| thread sanitizer's build of the product and six suites | 62 | every compilation's processor time |
| plain tests | 222 reserved, about 130 used | the schedule, with half a second for each test that it doesn't list |
| the engine's tests under the thread sanitizer | 58 reserved, about 40 used | the same |

What is used comes to 490 core-minutes, or 17 minutes if the cores are 90% busy. With what the tests reserve it is 600, or 19 minutes. A timed run in a clean clone took 18:31:
the build to 4:25, the tests to 13:26, the sanitizer's to 16:43, and lint to the end. On a new machine, with its packages to install, the gate took 21:39. At a load of 60, the sanitizer's tests took up to twice their tables' seconds.

The plain build, the plain tests and the sanitizer's tests run in turn, for about 5, 7.5 and 2 minutes. The sanitizer's build and then lint fill their gaps at
idle priority, and lint ends last. While tests run, those two keep to five cores in eight, as they did before.

## Choices

- **Tiers come from the schedule, by seconds.** A list of the gate's tests would let a new test fall out unseen. Here a test is in the gate until a table says that it is long.
  The price is that the gate grows unseen until `tools/reschedule` has read a run's log.
- **Python's modules stay whatever their length.** Each holds many tests, and the eleven long ones of Python, files and the manual reserve only 7 core-minutes.
- **Five longer tests stay under the thread sanitizer.** The last race that it found was between the threads of a deferred step, and no scenario of those takes under 30 s.
- **The tests that run alone are out.** Their 265 s would be 141 core-minutes.

## Tried on lint, which is the dearest stage

We had guessed 118 core-minutes, from three files. Parsing is about a quarter of a job. The rest is spread over a hundred checks, which version 14 matches against
every system header too. The dearest, of names, has 17%.

| option | result |
|---|---|
| huge pages for `malloc` | up to 8% less for clang-tidy, and 2% for g++, in six pairs side by side. One pair in turn gave 16%. Not worth a setting |
| Debian's clang-tidy 22, with the same hundred checks | 9.7 s against 19.8 in one pair, and a third to two thirds of version 14's times in seven other jobs, at another load. **Taken.** One pass over all code then took 45 core-minutes. It keeps the hundred checks, whose 26 new findings were mended, and has those of its 46 new ones that found nothing |
| batching, for lint alone, the 107 files of the four largest targets that are compiled singly | not tried. It would save 20 core-minutes at most, and their local names may clash |

Lowering the plain tests' limit from 20 s to 15 would move 50 cases out, and save 19 reserved core-minutes. At 10 s it is 142 cases and 42.

## A race that wasn't one

`stencil.KilledNode` once failed under the thread sanitizer, after passing many times. It reported OpenSSL's clean-up at exit against a helper thread that had just read the cluster's file.
Our first guess was that OpenSSL's handler ran before Tarn had halted its threads. It runs after. The halt takes its lock with `try_lock_for`, and g++ 12's sanitizer has no hook for the call behind that,
so it saw no order. A worker that recovers from a crash takes a lock in the same way. `cmake/timed_locks.cpp` now sends all three such calls to older ones that the sanitizer sees.
`loops.TimedLocks` gives three reports without it.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/checking](../docs/internals/checking.md).

### The gate and the full run

| check | gate | full |
|---|---|---|
| plain tests | those under 19 s, the main fault test, drawn bodies, the nightly run, and all tests of the library, stencils, Python, files and the manual | all |
| lint | all code | also looks for uses of another file's local name, and for unused using-declarations and aliases in batches |
| thread sanitizer | the engine's tests under 30 s, and five with many threads: `./run sanitize thread gate` | all but the fault, scale and simulated tests, and the cases of bugs |
| address sanitizer | none | all but the fault and scale tests, the simulator's seeds, two nightly runs, and the cases of bugs |
| newest xarray | no | if micromamba is installed |

### The schedule

The tables in `tests/schedule` list each slow test's seconds and the cores that it keeps busy. `schedule.cmake.in` there
derives the tiers from them. A test that is not listed is in the gate, and gets a core and a half. A row without a test is
ignored. ctest's slots are half a core each, so give `--parallel` twice the cores that it may use.

`checks.test_tiers` fails if a test is in neither tier, or if the gate's tests reserve more than their budget: 256
core-minutes plain, and 80 under the thread sanitizer. Those are 10.5 of the gate's minutes, and builds and lint have the rest.

## The budget after 0.6.0

The cases of the bugs that were fixed after 0.6.0 took the plain tests to 268 core-minutes, and more followed. The budget rose from 256 to 288, which is one more minute of 32 cores.
The gate of 0.6.0 took 14 minutes of its 20. Lowering the limit for a test again would have moved some 40 older cases out of it.
