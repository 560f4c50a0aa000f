# Checking the fault test's Python callers

`PythonRivals` runs three Python programs against each other amid faults, and gives their history to the checker that judges C++.
It was run once with each of these taken out of `ReadSet`:

| taken out | result |
|---|---|
| all the conditions of a step or a save | failed: no serial order |
| only the holding of its claims until the arrays have their names | failed: no serial order |
| only the claims in an append's commit | passed |

A rival must write an append's input in the moment before the commit, and be seen to have come first. The `Claims` tests cover the
store's part of that.
