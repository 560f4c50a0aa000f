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
