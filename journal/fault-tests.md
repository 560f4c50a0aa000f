# Testing faults on real processes

## Problem

The simulator runs the store, but not the library, the workers, sockets or files. The promises are
about what a program sees, so they need a check through the public library.

## Cutting, losing and repeating messages

These options were reasoned about, not measured.

| option | verdict |
|---|---|
| network namespaces and nftables | needs privileges, and can't pick out one message, as traffic off loopback is encrypted |
| hooks in the shipped transport | the code that is tested would not be the code that ships |
| a proxy that reads frames | chosen. It can hold a `Prepare` or a `Decide` while a process is killed |

Nodes learn addresses from the map, which comes from the founders. So the founders list the proxy's
ports, and each node's own file has the port on which it really listens. TCP can't lose one reply, so
the proxy breaks the connection in its place.

## Dead callers

A killed caller's transaction has no ID that anybody knows, and each one that stays in doubt doubles
the orders to search. So every transaction also saves a *receipt*, in a group that it writes anyway.
A watcher's first sight of it bounds when the transaction happened, and its absence at the end says
that it never did.

## The search for an order

The search that serves the simulator gave up after 50 s on a correct history of 208,000 operations
from 50 threads. A wrong order of two blind writes showed only much later, and all that lay between
was permuted first. It now first guesses that no cell returns to an old value, which both rejects such
orders at once and forces most steps. That history takes 1.8 s. An order found by guessing is still an
order, and if there is none the plain search runs, so the guess can't hide a violation.

The guess was wrong at first for our own values: they were consecutive, so different sums coincided.
That could also have hidden a lost write. They are now scrambled.

## What it found

No wrong answer and no lost write. It did find these.

| finding | fix |
|---|---|
| With no fault at all, commits that blocked each other both waited, for 250 ms or 3 s, and froze their blocks | one gives way within about 10 ms. In 10 s of four callers on a busy machine, the longest operation fell from 4.5 s to 0.8 s, and their number rose from 1,107 to 2,543 |
| A program could abort as it exited, because OpenSSL had cleaned up under its event loop | no exit handler for OpenSSL |
| When many workers ended at once, a loop learned of one at each try and ran out of tries | it starts them all again |
| One node's full disk failed every new program, as the executable could not be kept there | the loop goes round that node |
| With a machine of 8 nodes cut off, a 1 s loop took 9 to 10 s, finding one silent node at each try | keep-alives mark all silent nodes. This has not been timed again |
| An exclusive step conflicted after its caller was cut off for 3.4 s | locks must lapse if dead callers are not to hold them for ever. The checker was at first relaxed to allow this, which was wrong. The step now fails with a plain `Error`, which the checker allows to that caller alone |
| Exclusive steps of connected callers conflicted. They let go of their locks after 2 s of refusals on an unlisted array, but a silent caller's commit stands in the way for 3.5 s | they let go after 30 s, which is now what a real deadlock of two such steps costs |
| Writes failed about 0.1 s after full disks had room again, as nodes had not yet tried their logs | a call waits up to 1 s for space |

The first rule for giving way refused lock holders too, which broke their guarantee of getting through.
A test of the store caught it.

## A second pair of eyes

A separate check, by a model that wrote neither the system nor the test, reviewed the three changes that were made to the
test after it had failed.

| change | verdict |
|---|---|
| allowing `Conflict` to a silent caller's exclusive step | less strict, and undone |
| scrambling the values | at least as strict. Values are still unique, and increments now are too, and wrap |
| the search's guesses | as strict: they only prune, and giving up fails the run. So that this needs no trust in the search, the order that it finds is now replayed by separate code |

Three early runs of over 500 faults were reported as violations because the search gave up. Their
author says that later versions of the search ordered them, but for seed 3 only a version that was never
shipped. Those records were not kept, so this can't be confirmed. The excerpt that seed 3 printed has a
valid order (`+=`, `:=`, `+=`, then the read), and the unshipped version only dropped a guess about
sums, which suggests coinciding sums. Two of these runs also had exclusive steps that conflicted, and
it is not known which of the two causes above each had. Seed 3 was run again after the scrambling, and
that record passes the strict checker.

These are all the runs of the second check. Each four ran side by side on 12 cores, with five nodes
each, as `fault-test faults --seed SEED --count COUNT`.

| commit | seeds | faults | result |
|---|---|---|---|
| e5db3eb, with the changes of 224ed8e and 8b81fde | 11 to 14 | 609 | **all four failed**, though each history had a serial order. Seed 14 had two conflicts of exclusive steps, and seed 12 four errors just after full disks: see above. Seeds 11 to 13 had eight errors for want of a majority while other work took the machine's load past 650, and all four rigs froze together for 15 to 50 s at a time. That cause is inferred from the timing |
| a758512, with the changes of 8053b2c and 444ecfa | 21, 22 | 306 | no violation in 37,067 operations |
| the same | 23, 24 | about 50 | **both failed**, unchecked: a paused caller got SIGHUP when the shell that had started the runs in the background ended. A paused `sleep` does too |
| 50c1ab3 | 31 to 34 | 613 | no violation in 58,473 operations |

`COUNT` was 150. The failed seeds were not run again; the new ones followed the fixes.

## After the last fixes

The simulator then found [three more bugs](simulator.md), so the check was repeated on 8098402: seeds 41 to 46, 525
faults and 46,305 operations, with no violation. The slowest operation took 22.5 s, at a load of up to 64 on 32 cores.

Under the address sanitizer, `ManyNodes` failed once: sixteen workers killed together were found dead one at a time,
and used up the loop's six tries. Only a repeated death on one node counts now (970bc99).

## A third check, while the runtime was rebuilt

A model that wrote none of the product listed the promises again and compared them with the test. The test used no
stencil, `put`, axis reduction, float, large scattered loop, nested call that writes, or lanes. It changed no member,
disturbed only callers' messages, and took at most 16 nodes.

### Checking numerical work

The history's cells hold integers that are assigned or added to, and a stencil is neither. These options were reasoned about.

| option | verdict |
|---|---|
| run the nightly beside the faults, and compare its lines | used on separate machines too. It sees only the end, and nothing of a caller that was killed |
| replay every loop in the checker's search | each step of the search would cost a loop |
| one writer, who repeats each call serially and records the digests before and after | chosen. A whole set of arrays is one cell, so the search is unchanged, and a dead caller's loop must show whole or not at all |

One writer never conflicts, so the shared tables are now also read by stencils, along axes and by scattered lookups. On
those tables 79 of 98 overlapped steps conflicted, which left few to meet a foreign write in mid-chain. With a fourth,
quiet table, 404 of 790 are saved. The older faults and operations are all still drawn, but share the run with the new.

### Whether the new checks can fail

Each bug was planted in the runtime as of d20a67a, and met one run of `faults --seed 1 --count 50`.

| planted bug | result |
|---|---|
| a stencil's reads are not validated | caught: no serial order |
| merged float increments drop their low part | caught: 84 elements differ |
| a replay after a fault skips a stencil | caught, also by the inspector |
| a replay skips the later steps of a chain | caught |
| a replay skips a `put` | caught |
| of two assignments, the last to arrive wins | caught |
| a batch of 33 lanes computes 32 | caught: one element differs |
| a scattered loop's reads are not validated | **missed** |
| the same, for one block in four, once the rival below had been added and on later code | caught: 6 steps were saved |
| a program never asks for a newer map, with `--change-every 1` (likewise) | caught: a caller's last call never ended |

The miss mattered. A block that is missing from a read set shows in the history only if a rival writes just that block
at just that time, and the two also depend on each other the other way round. So the model's caller now plays the rival:
it changes one element that its open step has read, and requires `Conflict`. Likewise one lost reply in a few seconds seldom
hits the message that matters, so one fault now repeats every request and loses every first reply. Together they found the
lost update below in 24 s, which runs of 150 faults had not.

`faults.Faults.RollingBackEveryDiskIsFoundOut` keeps a case in the suite in which the whole test must fail.

### Large clusters

The proxy has two threads for each connection. On 1,000 nodes that would be some 60,000 threads, and as many descriptors
where 20,000 are allowed. Rewriting it as several event loops would still have doubled the cost of every message on a machine
that is already full. It carries the first 16 nodes instead, which are neighbours on the ring and so hold whole groups.

### What it found

| finding | cause | how |
|---|---|---|
| **Lost updates.** A step was saved although a block that its shipped calls had read had changed | A worker told of its reads in one reply only. That reply was lost if the request was repeated, or its sender was given a stand-in. Relays could already do that beyond 64 nodes in the first release, and shortcuts brought it to every cluster. Fixed in 1eef8ac | by reading, then confirmed: 8 steps in a 24 s run |
| A chain of steps conflicted with itself: write, blind patch, read | A group in which a step read nothing was not told which commits were the chain's own. It came with 10ed5ad, and was fixed in 24bc585 | with no fault at all |
| One full disk failed a loop that was beyond memory | The spill file's fault went to the user, and a limit on file sizes killed the worker. Fixed in ad97df6 | the test had filled only the node's disk, not its workers' |
| A scattered loop hung for good under a small `--memory` | A worker spun on a copy that it had kept but the pager had dropped. Fixed in d944ebe | two runs of two. The first was wrongly put down to thrashing |

### One change to the test after a failure

Seed 15 reported an answer while no group had a majority: a `get` that began 48 ms after all nodes were cut off from each
other, and took 19 ms. The history had a serial order, so the answer was not stale. Since 87bd8aa a caller polls the replicas
and counts each majority itself, and callers could still reach every node. So the likely explanation is that a majority did
answer, and that the fault no longer made the outage that it recorded.

Excusing snapshots, or the first second, would have weakened the check. The fault is harsher instead: it now also stops
polls, so that nobody can find a majority, and the check is unchanged. Polls of a deposed leader are still tried when one node
is cut off from its peers alone. The checker itself made this change, and nobody else had reviewed it when this was written.

### The runs

These are all the runs of `fault-test faults` on code with no planted bug, apart from the suite's. They shared 16 cores
with other work, mostly at a load of 30 to 190. Most kept their data in memory. A `+` marks a build with the one line of 24bc585 added.

| runtime | seed and options | faults | operations | result |
|---|---|---|---|---|
| 9c78e1f | 1; 2 with changes only; 3 on 200 nodes | 100 | 41,463 | no violation |
| d20a67a | 4 | about 150 | 33,641 | **failed**: two false conflicts |
| 51d4482+ | 5 | 150 | 22,718 | no violation, though the lost update was there |
| 76e70af | 6, `--memory 16M` | 60 | | **failed**: the hang, to judge by its symptoms |
| e00cfd3+ | 7, `--memory 8M` | 100 | | **failed**: the hang, and workers killed by full disks |
| e00cfd3+ | 8 | 200 | 54,127 | no violation |
| 24bc585 | 9, on 1,000 nodes and all cores | 4 | 8,437 | no violation. The load reached 650 |
| 7deaef9 | 10, `--memory 8M`; 11 on 7 nodes | 257 | 35,966 | no violation |
| 95f7853 | 12 | 5 | | **failed**, unchecked: a paused node got SIGHUP when the shell that had started the run ended, as in the second check. Runs now start under `setsid` |
| 95f7853 | 14, on a disk, with a change in every second round | 131 | 18,395 | no violation |
| 95f7853 | 13, `--threads 2` | 264 | 45,108 | no violation |
| 60253c9 | 15, `--memory 8M` | 132 | 24,615 | **failed**: the answer described above |
| f0a6b55 | 16, on 12 nodes | 130 | 17,332 | no violation |
| 31fc826 | 17, `--memory 8M`; 18, `--threads 2` | 266 | 21,287 | no violation, though other work took the load to 1,300 |
| 1fdb874 | 19, `--memory 8M`; 20, `--threads 2` | 208 | 35,941 | no violation |

The first release was also run on five machines: each was cut off for 5 to 35 s and powered down, all lost power four
times, and one's disk was filled, with no violation in 208,000 operations. Under a loop that rewrote 1 GiB a second, the longest
wait of a write there was 0.77 to 0.92 s.

## A fourth check, on the finished runtime

Another model, which wrote none of the product or its tests, repeated the runs with no change to any test. Three fixes
landed meanwhile, so the commits differ. The simulator's stripped program is the same, byte for byte, at all of them.

| runtime | run | faults | operations | result |
|---|---|---|---|---|
| 3c01037 | the simulator, seeds 0 to 199,999, in 80 processes that all ended cleanly | 4.6 million | | no violation |
| 3c01037 | five machines of 8 nodes | 9 | 193,410 | no violation |
| 3c01037 | the suite | | | **failed**: `SmallMemory.TakesMoreThanItsDisksCouldSpillInOverlappedSteps`, below |
| 6cf1faa | seed 101 | 130 | 43,661 | no violation |
| 6cf1faa | 102, `--threads 2 --nodes 7` | 131 | 42,713 | no violation |
| 6cf1faa | 103, `--change-every 2 --nodes 4` | 139 | 61,692 | no violation |
| 6cf1faa | 104, `--memory 8M --scale 2 --nodes 4` | 134 | 48,596 | no violation |
| 577afc4 | the same four seeds and options | 527 | 84,921 | no violation |
| 577afc4 | five machines of 8 nodes | 9 | 195,696 | no violation. `tarn status` reported an outage around the first two cuts, which was not looked into; no caller got an error |
| 577afc4 | `failover` and `nightly-kill`, four rounds each, on idle machines of 8 cores | 12 | 99,728 in the first | no violation, and within their targets |

Each set of four fault runs went together, beside other work, at loads of about 30 to over 110. The 1,000 nodes were not repeated.

**A needless error.** Overlapped steps that would each fit were refused for want of disk, in 5 of 15 repeats of that test.
A trace showed the new workspace refused twice within 40 ms of the full one being closed. With b01a6f8, 30 of 30 repeats pass.
That fix waited 2 s for workers to free the old workspace. Since 236a1eeb the program waits for their word.

**Slow calls between machines.** The small nightly was right on the five machines, but took 20 to 55 s beside the callers,
where it took 4.6 to 8.2 s in the third check, on other virtual machines. The patch phase was 15.6 s of the last run's 20 s, and is slow on the idle cluster too:

| `TARN_POLICY` | seconds in the patch phase, in each run |
|---|---|
| `ship` | 0.96, 0.94, 0.91 |
| `adaptive` | 3.1, 8.5, 2.8, 3.3, 6.5, 4.2 |
| `fetch` | 7.9, 12.7, 6.7 |

In one status, 64,227 calls had been shipped to a copy and 55,842 to the owner. So the first guess was that calls are spread to
nodes that must fetch their blocks over slow links. The cause that 577afc4 fixed was another: a call that strayed into the next
block [read it element by element](visits.md). After it the phase took 0.33 s in both of two idle runs, and 27 runs
beside the callers took 4.7 to 7.5 s.

**Longer waits.** With one machine lost, the longest wait of an element operation was 2.6 and 2.7 s in the two runs, against
1.5 s in the third check, and an `on` waited up to 10.1 s. The cause is not known.

### Whether the checks cover the promises

| promise | what in the record shows a breach |
|---|---|
| 1, saved writes | the audit's reads after lost disks and power cuts have no serial order |
| 2, linearizable elements; serializable loops and steps | no serial order respects real time; a step is saved despite its rival |
| 3, exactly once | a counter, receipt or settlement disagrees with the history |
| 4, the same output, whole or not at all | a model differs from its serial copy under some policy; a failed call leaves a trace |
| 5, no majority | a stale read has no serial order; any answer inside a total outage |
| no needless error; `settle` | an error outside an outage; a call that is never settled, or settled falsely |

The record doesn't see what doesn't compile, globals, crashing bodies or limits, which have tests of their own. On separate
machines no outage is marked as total, so there promise 5 is checked only by the serial order.

### Tests that their authors changed

These verdicts come from reading, except where a run is named.

| change | as strict as before? |
|---|---|
| 899404b: polls are stopped while every node is cut off | **The check is, but the fault covers less.** The change is sound: a majority that gives the leader's term after the call began rules out a later leader, so seed 15's answer was allowed. But no poll is now answered in a total outage, so that fault can't catch a caller that counts a majority wrongly. A refused poll also breaks its connection, which may lose a wrong answer to another request. The simulator covers the count: `poll-without-majority`, planted again on 6cf1faa, is caught at seed 301. Cutting callers off from all nodes but one would keep polls in the test |
| dc86692, 174fcff: `StandIns` waits for the status, and strikes the node that really runs the first piece | Yes. Every assertion stands, and `ran[0] > struck` still shows that the victim's piece ran again. The test no longer implies that the owner runs that piece, which was not its aim |
| 5cb25ee: `SmallMemory` | Yes, for the new limit. Writes now spill, so the refusal names the disk, and one loop grew from 256 MiB to 1 GiB to pass it. Each refusal must still write nothing, and the 48 MiB limit has a new test. `BeyondMemory` checks loops that used to be refused |
| dd6aa5f: waits for a process are tripled under sanitizers | Yes. It is a guard against hangs, 240 s and now 720 s. Ordinary builds are unchanged, and so is the fault test, which CI runs only in those |
| the buffer pool's reuse test asks for 500,001 bytes where it asked for 510,000 | **Slightly weaker there.** Both sizes now take the same number of pages, so nothing asserts that memory is reused for another size, or that neighbouring gaps merge. That is about speed. The check that a held buffer keeps its bytes through a trim is much stronger |
| b490548: the grid may have 38 neighbours, not 32 | **Weaker, by design.** 400 nodes now take two steps and not three, for 76 connections. The bound is the code's own constant. Fewer than 100 sockets on a node is asserted only on 200 nodes, which have 28 neighbours, so nothing checks it where the margin is least |
| the log's unknown version is 3, not 2 | Yes. Version 2 now exists, and 3 is the first unknown one |
| 8236d0b: the Raft harness calls `hurry()` before each flush | Yes. The scripted cases get the messages that they got before. They never see a record or message held back; two `Host` tests and the simulator, which draws the delay, do |
| ac44597, after three tests failed under the address sanitizer | **Weaker.** The grid's shortcut test now allows up to 100 more rounds of calls to earn its shortcuts, in every build, so it would miss a price that is far too high. It still requires their exact number, and CI no longer runs it under sanitizers. Sanitizer builds no longer require that a plain body runs in dense rows. It didn't there, so the sanitizers may not see that path at all |

## A read-only step that conflicted

After the fourth check, the suite showed that a contended lock could still change a body's `errno`. With that fixed
(e291fb1), the four kinds of run were repeated with seeds 201 to 204 and `--count 65`. Three were clean. In
`--seed 203 --change-every 2 --nodes 4`, one step that only read a model threw `Conflict` after 2.99 s, and the checker
rightly counted it as a needless error. No answer was wrong.

A caller was cut off 37 ms after that step began, and 3 s is how long a lease lasts. So the likely cause is that the step
lost its snapshot, took a new one, and found that what it had read had changed. We did not confirm that it was the same
caller. The manual promises that a step which writes nothing is untouched by other programs. The closure can't be run
again, so a fix must keep the snapshot for longer, or fail with an error that names the lost lease. The test is unchanged.

It was fixed later: see [a step's snapshot while its caller is silent](silent-callers.md).

## Mending the tests that had been weakened

A model that wrote none of those changes checked and mended them.

**899404b did weaken the fault test.** Its diagnosis was right: a majority that answers a poll in the leader's term makes the answer
legal. But refusing every poll took the caller's count of majorities out of the test. The proxy now lets polls through, and removes
followers from the replies. Every leader still answers, and no majority can be counted. These runs had only that fault, on 4 nodes for 25 s, with seed 1:

| caller | polls refused | followers removed |
|---|---|---|
| with `poll-without-majority` planted | not caught in 10 outages | **caught** within 9: an answer while no group had a majority |
| as shipped | | no violation in 10 outages |

**ac44597's shortcut test.** Its comment blamed counts that lapse in mid-round. With the original test restored, one of 12 runs under the
address sanitizer hung, and had no shortcut at all in its second round. The cause is in the test: up to ten refusals double the price, and two
tidyings bring it back only to 4 calls. The first round again allows one call to each worker, and the second exactly 4. Two new tests with no clock
fix the prices themselves. It passed 40 runs of 40 under the address sanitizer, all at once, and CI runs it there again.

**ac44597's dense rows.** An instrumented body can't be dense, so sanitizer builds now have a program whose bodies are not instrumented,
on a runtime that is. It must use dense rows.

**The 2 s wait for a full workspace** is gone. A worker answers `CloseWorkspace` once the workspace is freed, and the caller waits for that before
any try that follows a lack of room. `TakesMoreThanItsDisksCouldSpillInOverlappedSteps` passed 30 runs of 30, and 3 of 15 with the wait
taken out. A test that kept a worker busy for 4 s passed on the old code too, so it was not kept.

## A fifth check, after the exchange

A model that wrote none of the product ran the fault test with seeds 52711 to 52714, and programs of its own on the same rig.
Its runs on one machine made 857 faults and 164,919 operations.
On five machines at dbfe10f, seven faults of one machine and two power cuts of all, for 4 and 40 s, gave no violation in 133,923 operations.

**A needless error.** Two programs that extended one array got "settle() has answered that a call of this name will never be applied",
twice in about 850 lost races on one machine, and six times in 2,500 on five. A rival settles the other's step and then changes the reservation.
If the loser reached the catalog in between, it didn't see that it had been overtaken. `Growing.RivalsGetNoErrorButConflict` failed 3 runs of 3 before the fix.

**A run that was set up wrongly.** The first run on five machines, at 245afe8, reported 14 violations in 366,529 operations. A shell
variable had given five callers the same number, so a `mix` and a `model` shared 48 names of steps, and one's steps were skipped for the other's. Each of the 12
violations that `fault-check` shows comes at one of those names or within 12 operations of it. Two callers of one number give
20 violations in 40 s with no fault at all. The run was repeated at dbfe10f, shorter, with the same seed and distinct numbers. The first run's extra programs, and its 26 nightly runs,
which met three power cuts of all machines and three of one, were right but for the needless error.

**The check's own mistake.** At first the extra program required that an extension begin at the length that it had just read. A rival may come between.

**Limits that were met, and left.**

- With memory for a quarter of the data and a fault every 3 s, a loop of 20 to 40 s lost workers or nodes seven times, and failed with "its workers keep
  ending", having written nothing. The counted run had a fault every 8 s, another seed, and half the lookups.
- The saved blocks that overlapped steps keep can fill a worker's spill file. The steps then move to a new workspace, but a small loop of *another thread*
  is refused for want of disk. Another program is not.
- A message calls the catalog "group 4294967295".

| changed test | as strict? |
|---|---|
| `SmallMemory.TakesMoreThanItsDisksCouldSpillInOverlappedSteps` | No: a trace showed that it no longer needs a new workspace. `FullSpillFiles` now does, twice in each of three traced runs. With 28 slabs, or a quarter of the sizes, it sometimes didn't |
| `SmallMemory.RefusesALoopThatWritesTooMuch`, `LetsAStepGoOnAfterARefusal` | Yes. They require the same refusals, of values that don't compress. One write in 32 may now rightly fit |
| `Launch.ARepeatedDeliveryIsAnsweredWithTheFirstAndCountsOnce` | Yes. It writes more in order to leave the loop's thread, and still requires that the repeat waits |
| `tests/faults`, `tests/scale` | Yes. Polls now pass in an outage, lasting faults are new, and no limit, seed or workload changed |

## A sixth check, of loans, shipped reductions and readers

A model that wrote none of the product compared the promises with the fault test again. The test has no coupled stencil, no serial loop,
no loop that is made uneven so as to be lent, no `collect` and no user who may only read. Its full disk is a limit on file sizes, which the log's reserve can't relieve.

### Method

Extra callers, which are not in the repository, ran on the fault test's rig beside its own, under its unchanged faults. A separate checker read their record.

| caller | what it does | what the checker requires |
|---|---|---|
| two that work alone | 18 kinds of loop, singly, in steps and in chains, each repeated in plain C++. They include uneven loops, scans along time, reductions of shipped calls and lookups with an operator that doesn't commute, coupled stencils, short loops, repeated halos, statics as scratch and as carried state, and bodies that throw | the serial result and state after success; the old state, or a prefix of a chain, after an error; and the last state in a final read by another process |
| two writers | read a version number that 12 blocks hold, and add one to all, by loop, `on`, step and exclusive step | each version is read by one write, and the last equals the number acknowledged or settled as applied |
| readers | read it by element, `get`, step, and a loop that saves a copy | all 12 agree, and all reads and writes have an order that agrees with real time |

All must get no error outside an outage and no answer inside a total one. `TARN_REPORT` showed that iterations were lent and shipped. Eight mistakes were
edited into a record, such as a stale read and a write applied twice, and the checker caught each.

A second rig gave each of five shared nodes a tmpfs, and its readers a key that could only read. It killed, paused and slowed nodes, killed workers, and filled one
disk or all, also across a restart. The readers' exclusive steps and writes were always refused. `tarn ls` worked after each of eight restarts on full disks.

### The runs

No run gave a wrong answer or lost a write. Operations are those of both records. From dda6e65 on, all but the last two had 4 cores of a machine at a load of about 100.

| commit | seed and options | faults | operations | result |
|---|---|---|---|---|
| adb7955 | 61001, the fault test alone, 8M and 4 threads; 61002; 61003, 12M; 61004, second rig | 298 | 57,486 | no violation |
| 0813415 | 61006; 61009, second rig | 158 | 33,611 | no violation |
| 0813415 | 61008, 16M | 131 | 40,161 | **failed**: a loop gave up |
| 6622200 | 61011, 6 nodes | 116 | 20,051 | no violation |
| dda6e65 | 61008 again, after the fix | 130 | 31,095 | **failed**: its workers kept ending |
| dda6e65 | 62001; 62003, second rig | 159 | 27,188 | no violation |
| dda6e65 | 62004, 64M | 167 | 58,815 | **failed**: two loops didn't end |
| 1a1a1e5 | 63001, 63002, 63006 | 444 | 40,925 | no violation |
| 1a1a1e5 | 63004, 64M | 204 | 65,243 | **failed**: that loop had not ended 180 s after the last fault |
| 1a1a1e5 | 63004 again, for 240 s and not 350, on an idle machine of 8 cores, to tell a hang from slowness | 145 | 75,517 | no violation |
| 1a1a1e5 | 64001, on five machines of 8 nodes, with a reader's key too: see [the manual](fault-test-runs.md) | 11 | 200,172 | no violation |

The simulator caught all 18 planted bugs at 0813415, where seeds 0 to 1,999 were clean without them. Growing arrays, Python, files and more than 40 nodes were not tried.
On the five machines, no outage lasted long enough to give an unknown outcome.

### What it found

All four failed runs are due to one loop. Its 192 iterations each make 400 scattered reads of a 24 MiB array, between reads of their own writes.

| finding | cause | state |
|---|---|---|
| It "gave up after 13 tries", 42 s after the last outage | Nine faults over a minute ended a loop, however far apart. The checker at first excused this, as the fault test would, since the loop overlapped an outage. It now requires an error to come within 3 s of one | fixed in 9b7943b |
| After 225 s and about 120 faults, "its workers keep ending" | Deaths are counted over a loop's life, where the manual said "in a row" | the manual now says so |
| With 11 programs in 64M, it had not ended 180 s after the last fault | Probably thrashing: its workers stayed busy, partly in the pager, and each fault starts it again. Alone in 8M on those cores it took 11 and 29 s | **open**. On the idle machine it ended rightly, about 95 s after the last fault |
| With no fault and 16M, two passes took 4.0 to 5.7 s and 12.1 to 12.8 s at 0813415, against 0.8 to 1.4 s and 4.3 to 5.2 s at a653020, in three alternate runs | It copied 1.09 GB of blocks, against 4 MB | 04b2029 cut the copies, but it is still slower |
| Behind a slow link, elements waited 7 to 10 s, and the status didn't show the node set aside | e40ff28: `fault-test lasting SlowLink --rounds 3` failed 2 of 2 runs there, and none of 2 on its parent. The suite makes only the first round, which never showed it | [mended](slow-machines.md) in dc89cef. One run since passed, with waits of 1.5 to 3.4 s |
| A reader's long loop held writers up for 10 to 13 s, twice | A node had failed meanwhile. A new leader probably times a brief lock afresh | in the manual |

| test changed since 26dc9f7 | as strict? |
|---|---|
| `tests/faults`, `tests/simworld`, `tests/nightly`, `tests/scale` | Unchanged |
| the simulator takes `kRuledOut`, not `kInvalid`, for a name that was ruled out | Stricter: no other refusal can now pass for that |
| `FailureDetector`; `test_nodes_restart_on_a_full_disk` | Stricter |
| `Judged`, `Gauge` | **Weaker in part, by design.** A link that flaps must stay aside with spells of 7 s, not 9, and may come back after 8 s, not 7; it must be judged sooner. The cases of a slow peer and of a dead one are gone, as that logic moved to the link's meter |

## A slow node that was not replaced

`SlowNode.IsReplacedIfItStaysSlow` failed once on a busy machine, and passed eight times in eight afterwards. In its last status the slow node
was set aside but still led its two groups, which had applied about 200 entries in two minutes, and it had sent 477 MB that were neither
log nor blobs. That is what probes without a pause would send. We inferred that they had filled its link and kept the verdict from it, and
now allow them for only 3 s. We could not reproduce the failure, so this is unconfirmed.

A model that wrote none of the product then ran the unchanged fault test on 19da20f, with its data in memory and at a load of 60 to 116. Seeds 64001 to
64004 made 450 faults and 87,974 operations with no violation, though calls waited up to 18 s. Three rounds of `lasting SlowLink` passed, with waits under 2.9 s.

## Rolling disks back in place, in the promises' kit

The kit rolls a disk back by copying, which a node now notices. `tests/faults/kit-rolls-back-in-place.patch` adds three faults to its `drive.py`
that keep the files' identities, as a disk's snapshot does. With it, at 420 s:

| commit | seed | verdict |
|---|---|---|
| 9ddc0ffb | 5101 | 56 hold. D2 broke once: a `step_async` took 16.6 s, against 15, across three faults on cores that were 1% idle. No loss or wrong answer |
| 7d57cdc5 | 5102 | all 57 hold |
| ee3f7e75 | 22673 | all 56 hold |
| 9a6099f8 | 10901 | 54 hold. D10 broke: node 1 died of SIGHUP. That ended `mixed` in its first fault, and the kit then missed 3 of its 31 planted lies. No loss or wrong answer |
| 64e0beec | 16784 | 53 hold. D2 broke 22 times and D72 three times, with waits of up to 39.5 s, beside CI on cores that were at most 2% idle. B5 broke once. No loss or wrong answer |

Two runs were not standard passes:

| commit | legs | seed | verdict |
|---|---|---|---|
| ee3f7e75 | `flurry` and `mixed`, on 7 nodes | 1364 | D2 broke by four waits of `step_async`, of 16 to 23 s, at a load of 150 to 240 |
| 64e0beec | `mixed` for 90 s, to find the SIGHUP's sender | 10901 | No SIGHUP came. D2 broke twice: calls of `on` took 17 and 33 s around a pause of workers, on cores that were 2% idle |

Nothing was changed for D2. A step that outlasts the gaps between faults is among the known issues.
The waits at 64e0beec were in loops, steps and `on` too. We suspect the load, but that commit has had no pass on idle cores.

B5's report is the kit's mistake. While all nodes were paused, a caller read through a handle that had no rows, which takes no request.

The SIGHUP is unexplained. We first guessed that the shell which began the run had ended, and orphaned a process group that had a stopped member.
But that signals the whole group, and the driver, the callers, node 0 and the other leg's nodes are in it, and lived on. The seed's draws show that
the fault paused nodes 0 and 4 and killed node 2, so node 1 may have died at any time in the 11 s since it was last checked. We found nothing in Tarn
or the kit that sends a node that signal. A run under `nohup`, as that of seed 16784 was, can't show it.

## An error that was recorded late

`AMinorityAnswersNothing...` failed once on overloaded cores: an overlapped step seemed to report a lost majority over 3 s after the outage. The test's caller was wrong.
When `step_async` threw, it first waited for the chain's earlier saves, and only then recorded the error, with the time of that moment. Here an earlier step had
outlasted the outage and then met a conflict. The error came before that, or it would have been replaced by the earlier step's. The caller now records it at once.
The limit, the calls and their order are unchanged. That run's true time of the error is not known.

## 500 faults for 0.4.0

Both runs were on overloaded cores, and neither found a violation.

| commit | seed | options | faults | operations |
|---|---|---|---|---|
| 29dec3bc | 4401 | | 537 | 117,976 |
| just before 7251d6db, with its fix | 4402 | `--nodes 4 --memory 16MiB --scale 3` | 553 | 160,272 |

## The last passes for 0.4.0

These ran on 76d83dd3. None lost a write or gave a wrong answer.

| pass | seed | result |
|---|---|---|
| standard | 79408 | 56 promises hold through 121 faults, and D68 was not exercised |
| `crowd` and `flurry` | 909080 | 40 hold. Long loops, which have no limit, took about 250 s |
| full disks | 233602 | [D2 and D69 broke](bugs/disks-full-in-turn.md) |

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/fault-test](../docs/internals/fault-test.md).

### The workload and the faults

Four `mix` programs use every kind of operation on the same few arrays. Two `model` programs each change arrays of their
own, and repeat every call serially in their own memory. An `inspect` program reads snapshots of those arrays. In
separate tests, `forecast` programs repeat a model's wrapped loops, and rivals extend, edit and export
the same arrays (`faults.Growing`).

In `graph_faults`, a Python program repeats Dask graphs, and imports and exports on the nodes, which must give the bits
that they gave before the first fault. In another test there, three Python programs run steps, replacing saves, appends
and graphs on the same arrays, and one serial order must explain all that they saw.
