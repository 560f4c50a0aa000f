# A replacement and a split waited for each other for ever

**Showed** when nodes were added while Python replaced arrays by formulas of themselves. The groups never served again.

**Found by** an independent test of hangs, as `replacement_during_a_split_stops_the_cluster`.

**Cause.** A replacement holds its input's groups until the old array is dropped everywhere. The catalog also awaited the children of a split, which
are born only once nothing holds their parent.

**Fix.** The catalog tells a parent first, and its children only if it has retired. Doubts are spread in the same way.

**Tests.** `store.Splitting.EndsBesideAReplacementThatHoldsAParent`.

**Cost.** Two more rounds for a removal during a split.
