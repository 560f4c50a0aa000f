# A block that an accepted loss takes back can be a mixture

**Showed** as `store/block_goes_back_to_a_mixture`. A block was overwritten, one element was added to, and the overwrite's blob was lost. After `tarn recover --accept-loss` the block had its
earlier contents, but for that element, which was the lost value plus one. The block had never held that.

**Found by** a tester (model).

**Cause.** The fold that puts a block back keeps the patch that lay on the lost blob, and so lays it over the earlier one.

**Fix.** A block whose blob is lost [no longer goes back](../accepted-losses.md). It can't be read until all of it is overwritten.

**Tests.** That case, and `store.Custody`.

**Cost.** The earlier contents of such a block are not offered.

**Tried.** To drop the whole patch passes the case, but loses writes that are saved between the group's resumption and the salvage. To drop only what is older than the group's present era
should keep those, but was not seen through. It would still give up saved element writes where the lost blob was only a fold of the earlier version, as a replica doesn't record which kind a blob is.
