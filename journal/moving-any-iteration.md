# Moving an iteration that holds memory, or has made a call

## Problem

Beyond memory, a body with a local `std::vector` had not ended after 40 passes over the disk, where a plain one took 1.1. It could not be abandoned, so it
was suspended, and each few thousand cost a sweep. So did a body with both a scattered read and `on`.

## Options

| option | verdict |
|---|---|
| unwind it with an exception | reasoned only. It takes microseconds, stops at `noexcept` and `catch (...)`, misses `malloc`, and runs destructors on a half-made state |
| spill its stack and heap | reasoned only. Hundreds of bytes for each lookup are more than the data |
| **jump, and free what it has allocated** | chosen. A parallel iteration changes nothing outside itself, or the loop becomes serial, so nothing else can point to those blocks |

The blocks must add up to the fiber's tally. So one that a library has allocated, or a mapping, keeps the iteration where it is. A call's result is carried
as values are, under a tag of its element.

## Result

`tests/bugs/large/lookup_with_a_vector_thrashes.py`, at three times memory: 1.0 passes with a vector or a string, and 2.1 for a read and then a
call, or a call and then a read.

Still suspended are scattered reads within a call, reads after a call that wrote or used `lanes`, and those of a cyclic array or of one that the iteration has written.
In memory the rules are as before, though shipping would probably gain there too.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/exchange](../docs/internals/exchange.md).

### Records

Abandoning is a jump out of the body. It is therefore allowed only if the jump would skip no destructor or handler, and
the iteration has allocated nothing, made no call of `on` and changed no ambient state. Any other
iteration is suspended, and fetches its values. If an array is on disk, fetching would cost a read of
a whole block. Tarn then jumps over destructors too, and frees the iteration's allocations itself.
