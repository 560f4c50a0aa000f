# Two foundings shared a 15-bit tag, and a saved value read as 0

**Showed.** Seed 37855 of the simulator, in the drill of wrong folders. Also, a program with the operator's key that ran through a
restore or an accepted loss read zeros from an array that the catalog had forgotten, and its writes were acknowledged.

**Found by.** The simulator's sweep, and a tester (model) of the operator's commands.

**Cause.** A node took an array for its own if 15 bits of its ID matched the founding's. The seed's two identities,
`21c103a29c8783a0` and `eade0dc4d1fda736`, both gave 22852. A forgotten array had the right bits anyway.

**Fix.** The tag is gone. A node serves the operator only those IDs that its own catalog has handed out, as it did users. Each
leader's IDs start from 39 random bits, and probes and questions about rights carry all 64 bits of the founding. The known issue
that a user's 16-bit number could share step names was mistaken: those go by the user's name, and calls by their random session.

**Tests.** `store.Founding.NoPartOfAnArraysId...`, `...TheOperatorsArraysAreServedWhileTheCatalogIsNot`,
`bugs.store.forgotten_array_takes_writes`, and the planted bug `array-of-another-founding`.

At first a node that ran on kept the IDs of a lost leader (`store/unwritten_array_is_forgotten`). It now asks again whenever
the map says that a right was taken away, as it does after going back.

**Cost.** A node that restarts while the catalog has no majority serves the operator no array until the catalog is back. Probes
are 32 bytes longer.

**Tried.** A longer tag lost, as it takes its bits from the salt, and lets forgotten arrays through. Sending the founding with
every request lost, as a new worker would learn the new one from its node.
