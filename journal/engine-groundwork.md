# Groundwork for the engine

## Problem

A review of 0.5.0 found that the path of a loop repeats mechanisms, though not lines. Four things said where work is, and
[streams](streams.md) had a protocol of their own. Every plan for uneven or failing machines had to work with all of them.

## Streams are deleted

With streams off, `shallow_water` went from 9.1 s to 7.8, and `cg` from 3.1 to 3.4. Those are medians of three runs in turn, with four
nodes on one core of a busy machine, where differences under 15% are noise. The nightly run streamed nothing. Streams had caused
[the worst bug of 0.4.0](bugs/block-taken-for-overwritten.md).
