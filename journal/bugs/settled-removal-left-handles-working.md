# An array took a write after `settle` had called its removal applied

- **Found by:** an independent test that recorded clients' requests.
- **Showed:** in 10 of 25 removals whose program was cut off just after it had sent the edit.
- **Cause:** a remover has the groups drop its array, but this one had given up. `settle` waited for drops only if the outcome named no array.
- **Fix:** before it calls any edit of the catalog applied, it waits for the drops of all arrays that have lost their names.
- **Cost:** if a group has stopped in the middle of some removal, such a `settle` fails until the group is back.
- **Tests:** `store.Membership.NoHandleWorksOnceARemovalIsSettledAsApplied`.
