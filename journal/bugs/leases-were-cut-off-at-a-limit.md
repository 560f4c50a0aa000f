# Snapshots and deleted arrays were dropped at a limit of leases

- **Found by:** an independent model tester.
- **Showed:** in two cases, with no fault.
  - `store/others_snapshots_crowd_out_a_reader`: a step that only read lost its snapshot, beside 32 steps of a program with 1,500 open arrays.
  - `backups/backup_of_many_arrays_costs_every_deleted_array`: during a backup of 2,100 arrays, one write to full disks discarded every deleted array, and failed all the same.
- **Cause:** a node kept one lease for each array of each snapshot in each group, up to 262,144 for everybody. It cut off the rest and answered "ok". To stay below that,
  a large backup leased "every array", which took in the deleted ones, so discarding those freed nothing.
- **Fix:** a lease names its arrays as runs of IDs, which all its groups share. A backup names exactly its own. Each user has room for a million runs and groups on a node.
  What doesn't fit is refused, with a reason that the program prints, and older snapshots stay.
- **The same mistake elsewhere:**
  - A node ignored new holders beyond 262,144. They now count toward their user's room.
  - A user's renewal that named over 65,536 arrays was refused whole, with its locks and transactions, and the client ignored that. Now only the snapshots beyond the limit are refused, and the program says so.
  - The other named limits in the store and in backups were read, but for the ledgers'. Each refuses with an error, empties a cache, or errs on the safe side, as coarse claims and expired sessions do. The exceptions are
    the 40,960 deleted arrays, which the manual states, and a user's 257th pause of the catalog, which is only advice.
- **Tests:** those cases, `blocks.Leases` and `store.Rights.SnapshotsOfTooManyArrays...`.
- **Cost:** `Renew` changed. So did the leases that a node logs for silent programs, and those of earlier releases are ignored, as their programs can't connect. A backup of arrays whose IDs
  are very scattered takes 16 bytes for each, which nodes decode twice a second.
- **Option that lost:** to widen a lease that doesn't fit keeps more, but that was the second bug.
