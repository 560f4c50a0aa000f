# One array that a restore had forgotten failed all of a program's loops

**Showed** as `store/forgotten_array_stops_loops`. Each loop waited for its deadline and then failed, whichever arrays it used.

**Found by** a tester (model) of the operator's commands.

**Cause.** A snapshot covers every array that the program has opened, and nodes refuse the operator's request if one is unknown to the catalog.

**Fix.** After that refusal the program asks the catalog which arrays it knows. If it knows some, the others count as removed, and the snapshot is taken again.

**Tests.** That case.

**Cost.** The first loop still waits for its deadline, since nodes on wrong folders give the same refusal and may yet get their own back.

**Tried.** Nothing else.
