# Chains that waited 10 to 40 s under faults

The promises' check broke D2, D69 and D72 in two legs on an overloaded machine. Slow links and a full disk were blamed, and so were the saves' extra connections, probing on
suspicion and the fallback from large packets. A trace of every failed try and slow call cleared them all: a step left a slow or full node within about 2 s. The check times a
chain from its first call to its last save, so such a wait is the sum of up to eight loops and four saves. Those were slow for two reasons, both new since 0.3.0.

Each figure is one pair of runs at the same time, on four cores each of a machine whose load average was 130 to 500.

## Turns at too little memory

In the `small` leg, seven heavy programs took [turns](../classes.md#memory) of 5 s, two at a time, so each stood still for up to 15 s. In 16M that gained nothing, as every
worker has the least share of 8 MiB whether it waits or not. There are now no turns unless those that run would get over twice that share.

| the longest wait beside a full disk, s | with turns | without |
|---|---|---|
| 16M | 24.3 | 8.6, with paces off too |
| 64M | 22.1 | 11.9 |

What is left is scattered loops over data beyond memory, under policies that force them to fetch. 9c2dd48 broke this leg too, at 26.9 s.

## Offers of a core

A yield costs the rest of a slice, and the nicer a thread is, the longer it then waits. Background saves run at niceness 19, and yielded after every block.
Bodies paused their offers after a long absence, but for 100 ms at most, which in a crowd is about one absence. Now any thread pauses for eight times an absence of over 20 ms,
and a saving thread remembers that from one batch to the next.

| 40 s of the `links` leg, with one more busy process on each core | before | after, without that memory |
|---|---|---|
| calls to workers that took over 0.7 s: their number; their sum in s | 66; 66 | 32; 32 |
| operations | 6,905 | 7,913 |
| the longest wait, s | 10.4 | 9.9 |

With no such processes the two did not differ. Paces held heavy programs to about 0.4 of the time in that leg, but turning them off only took the longest wait from 3.3 to 2.5 s.

## After both

Both legs held in one full run each with seed 48974, at a load average of about 150. The longest wait under a link fault was 5.1 s, or 9.6 across a cut in two, and beside a full disk 10.7.

The slow loops that are left have no test. They give the right answer, and their time follows the machine's load, so no limit would fail on every machine and pass after a cure.
