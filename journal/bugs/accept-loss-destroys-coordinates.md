# An accepted loss of one append destroys all of an array's large coordinates (open)

- **Showed:** a replica missed one append, the other two disks were lost, and after `tarn recover --accept-loss` the array could not be opened. The command named no array.
- **Found by:** a tester (model).
- **Cause:** an append writes the whole coordinates anew and drops the old ones at once, so their only copy is always a last write. A catalog that goes back names the old ones,
  which are dropped, and drops the new ones as unknown. If a data group goes back instead, the new ones are zeros.
- **Fix:** none for the loss. If the catalog went back, the command names each such array and fails. Coordinates that are zeros show only when they are read.
- **Tests:** `store/accept_loss_destroys_coordinates`, which is expected to fail, and `store/accept_loss_tells_what_the_catalog_lost`.
- **Cost:** one more listing.
- **Tried:** only on paper. If replaced coordinates aged for a day, an import of thousands of days would keep thousands of copies. To keep just the last, and to fall back
  on it, the catalog must store which that is, which changes its format. It would also cover a lag of only one append.
