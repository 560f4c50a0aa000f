# Scattered minima, and quantiles in a few passes

## `lower_to` and `raise_to`

A body reads only the snapshot, so `if (v > a(0)) a(0) = v` leaves the last value that beats the old one, and not the greatest. A program that
tried it got 963 where a serial loop gives 999.

A limit is now one more kind of term. Its value is turned into an integer of which the greater is the tighter, and two bits above the element's
offset say which way it limits. Lists, parcels, tapes and spills carry it unchanged, and the home applies it, so no stored format or commit changed.

| option | why not |
|---|---|
| A third list beside assignments and increments. | Every place that counts, packs, tapes or checks writes would need a branch. |
| An assignment whose iteration is the value's rank. | It could not be told from a real assignment, nor meet the old value. |
| Records, as increments use when they go to very many blocks. | A record has no room for the tag. Limits therefore always take the outbox, and are sent in short lists for such arrays. That was not timed. |
| Refusing a loop that mixes `+=` and limits on an element. | Only the home sees both, and it may apply them long after the loop has returned. So the order is fixed: assign, add, lower, raise. |

## Quantiles

A quantile of over 2^22 values halved the range of floats, with a pass for each of 36 or 64 bits. Each pass now counts the next 13 bits of the terms
that are still in range, with a plain `+=` into a table. A scan of that table gives the digit. So floats take three passes and doubles five, and one more
finds the next value if it is needed. The first pass also counts the numbers, and all quantiles share it.

A median of 4.3 million floats took 230 loops, and takes 21. For 8.5 million it costs 12 times the processor time of a maximum, in one run on a busy machine.

Sixteen bits would save a pass. But every thread sends its table to one home, which on 400 machines is hundreds of megabytes. That was reasoned, and not run.
The first digit is the widest, so that the second pass already skips most terms.

The place of an extreme was found by one thread. With few results it now takes two reductions: the extreme, and the least position that has it.
Carrying a value and a place through each round would take one pass, but an expression has one value for each element.

## Sorting and selecting in lazy arrays

`np.sort`, `argsort` and `np.flatnonzero` are nodes with loops of their own, as a scan is. One long line goes to `tarn::sort`, and many lines are each sorted by one
iteration with the same code. A selection's length is counted when it is made, and it raises `Conflict` if the mask has changed by the time it is computed.
Indexing by a mask still reads the mask into Python.
