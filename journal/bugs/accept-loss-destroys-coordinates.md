# An accepted loss of one append destroys all of an array's large coordinates

- **Showed:** a replica missed one append, the other two disks were lost, and after `tarn recover --accept-loss` the array could not be opened. The command named no array.
- **Found by:** a tester (model).
- **Cause:** an append writes the whole coordinates anew and drops the old ones at once, so their only copy is always a last write. A catalog that goes back names the old ones,
  which are dropped, and drops the new ones as unknown. If a data group goes back instead, the new ones are zeros.
- **Fix:** The catalog notes which of the arrays that it is dropping are replaced coordinates, and whose. For each array, its leader leaves on the disks the first
  set whose replacement some replica of the catalog has not saved. A catalog that goes back to that replica then finds them. If they are gone all the same, accepting
  the array drops them. That can happen if the replica stopped between two quick edits, or if the last array that shared them was removed.
  If only a data group goes back, the array is [in doubt](../accepted-losses.md). `tarn accept` checks each block of its coordinates, and drops them by name unless all are whole.
- **Tests:** `ReplacedCoordinates` in `tests/store/going_back_test.cpp`. `store/accept_loss_destroys_coordinates` takes a data group back.
- **Cost:** one more listing, and a list in catalog format 4. The last replaced set is freed up to 5 s later. While a replica of the catalog is down, each edited array keeps one more set on the disks, outside any quota.
- **Tried:** the rest only on paper. If replaced coordinates aged for a day, an import of thousands of days would keep thousands of copies. A catalog that has gone back can't adopt the new
  coordinates, as it knows neither their size nor their array. To fall back when a data group has gone back, the catalog would have to undo the array's length and attributes too, or the old coordinates would not fit the data.
