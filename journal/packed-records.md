# Fewer bytes for a record

## Problem

On eight machines the lookups were bound by the links. A record took 8.7 bytes out and its result 12.1 back, where MPI sends 4 and 8.

## Options

| option | verdict |
|---|---|
| drop the hint, and work the position out again | reasoned only. It costs 14 ns a lookup, and the iteration alone may need 39 bits |
| results in order, with no place | reasoned only. The origin would have to keep every iteration open, which is what [the exchange](exchange.md) removed |
| gaps within a run | reasoned only: about 3 bits better, and nothing for singles |
| **each field less its least value, in as many bits as the sorter's records need** | chosen. It serves every type of record, runs and singles alike |

## Result

For the nightly run at 768 x 1280 on four nodes, by `TARN_REPORT`, with all headers and carried values:

| | before | after |
|---|---|---|
| a shipped lookup | 8.7 | 4.8 |
| its result | 12.1 | 9.3 |

A result has 17 bits of place and about 57 of value, so 8 bytes are out of reach while it names its place. Measuring, packing and unpacking took
about 6 ns a record on a busy core at `-O2`, which one machine's sockets don't pay back. Records are packed straight from the sorter into the
parcel, and a worker's own are not packed.
