# `settle` of an ID ignored an accepted loss

- **Found by** reading, and then reproduced on simulated nodes.
- **Showed:** "applied" for a commit or a save whose writes had gone back, and "not applied" for one that had lost only its record.
- **Cause:** only the recording group was asked.
- **Fix:** the ID gives the map's version and the written groups, which [must agree after a later loss](../../docs/internals/named-steps.md#saving-a-step).
- **Tests:** `store.Settling`.
- **Cost:** such IDs are longer, and settling one needs the catalog's majority. A field in the map of format 6. An applied copy or save from Python throws after any later loss, even one that spared it. An ID from 0.4.0 is answered as before.
- **Tried:** throwing for every such call after any loss. The simulator showed how many true answers that refuses.
- **A test that changed:** the simulator accepts that error, only for a copy from before a loss.
