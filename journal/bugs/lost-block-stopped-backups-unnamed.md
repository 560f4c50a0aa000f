# A lost block stopped every backup, and its array was not named

- **Found by:** an independent model tester.
- **Showed:** `backups/lost_block_stops_every_backup`. After an accepted loss, each backup failed with an array's internal ID, and no cure.
- **Cause:** the command passed on the node's message.
- **Fix:** it names the array and its owner, and says to overwrite or remove it, as it does for an array in doubt.
- **Test:** that case.
- **Cost:** none.
- **Option that lost:** a backup without that array or block would pass for the whole cluster, and a prune could then delete the last one that has it.
