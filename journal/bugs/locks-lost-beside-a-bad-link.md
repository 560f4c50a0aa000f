# An exclusive step lost its locks beside a bad link

- **Showed:** `faults.Faults.OfLinksBreakNoPromise` failed once in nine runs, on starved cores: a step said that it had lost its locks, though its caller was never cut off
  from all nodes. Nothing was written. During the step one node took no new connections, and then another was cut from callers.
- **Found by:** the fault test.
- **Cause:** a leader dropped a lock once it alone had heard no renewal for 3 s. A busy program can take longer than that to go round a cut link, and a full link can
  hold a renewal for as long. The manual promises that locks last unless the *cluster* hears nothing. That run was not repeated, so this cause is inferred from its faults.
- **Fix:** renewals already go to every replica. The leader now asks its followers (`IsRenewed`), and drops the lock only if one answers and none has heard a renewal.
- **Tests:** `blocks.Waiting.ALockLastsWhileAnyReplicaHearsItsCaller`. The fault test is unchanged.
  `store.Transactions.ALockerThatLostItsGate...` made a gate lapse by keeping renewals from its leader, and now keeps them from all its replicas. It still fails without
  the watch on gates.
- **Cost:** one new request between nodes. A dead caller's locks last a round trip longer, or a second while a replica is silent.
- **Tried:** only reasoned about: sending late renewals through another node. That does nothing for a leader whose own link is full.
