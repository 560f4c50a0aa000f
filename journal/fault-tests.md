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
| An exclusive step conflicted after its caller was cut off for 3.4 s | none: locks must lapse if dead callers are not to hold them for ever. It is now a stated limit, and the checker allows it for that caller alone |

The first rule for giving way refused lock holders too, which broke their guarantee of getting through.
A test of the store caught it.
