# Long formulas crashed or never ended

| showed in | cause | fix |
|---|---|---|
| `python/long_formula_crashes` | a node's destructor recursed to the formula's depth | nodes are freed from a list |
| `python/iterated_formula_hangs` | a part of over four axes, or of no elements, could not be stored, so nothing bounded a loop's formula | the first is stored with merged axes, and the second is replaced by no values |

**Tests:** the cases. **Cost:** none measured. **Failed attempts:** none.
