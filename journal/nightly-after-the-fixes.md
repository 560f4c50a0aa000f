# The nightly run after the engine's fixes

Each run had a new cluster of four nodes with two threads and 6 GiB each, seed 4901 and four cycles. They shared four cores of a busy machine, so the seconds are no benchmark.
Every line of every run equalled the reference's.

| size | commit | `adaptive` | `ship` | `fetch` | `random` | a node killed |
|---|---|---|---|---|---|---|
| small | 1cc2e6ad | 1.5 | 1.8 | 3.4 | 5.1 | 2.4, before the first line |
| medium | 1cc2e6ad | 11.9 | 11.8 | 21.5 | 40.8 | 13.5, before the first line |
| large | 1cc2e6ad | 42.8 | 39.0 | 77.6 | 152.0 | 46.1, before the first line |
| small | 8a4e775d | 2.6 | 2.5 | 4.4 | 7.7 | 3.6, after the first line |
| medium | 8a4e775d | 16.7 | 19.3 | 28.1 | 48.0 | 24.6, after the first line |
| large | 8a4e775d | | | | | 67.6, after the first line |

## The rehearsal of a night

`./run bench users night` has its full size again: a field of 1.25 GiB on four nodes of 80 MiB. One run of 8a4e775d ended with right lines, in 283 s besides the outage.
That is 4.0 times its 70 s alone, where the target is 2. None of the 200 clients had an error or a wrong answer, and the other programs' 29 cycles were right.
