# A step's increment by a `long double` conflicted

- **Found by:** reading `Element::add_number`.
- **Showed:** as `Conflict` beside another increment to the block.
- **Cause:** only a double could be put off, so the element was read.
- **Fix:** it is put off as two doubles.
- **What stays:** a sum that is -0 in another rounding mode (`engine/increment_to_minus_zero_conflicts`), since the store's exact sums can't reach -0 from another value. So do increments beyond four million in a step, whose terms would fill memory. Both give a `Conflict`, and no wrong value.
- **Why not mended:** the log holds an increment as terms with no rounding mode, and -0 is right only if the element still has the value that was read. So it needs either that read, or a new kind of entry in the stored format.
- **Tests:** `engine/long_double_increment_conflicts`.
- **Cost:** 8 more bytes for each term.
