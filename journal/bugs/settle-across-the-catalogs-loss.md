# After the catalog's loss, `settle` was wrong about appends and removals

- **Found by:** an independent test that checked a record of clients' requests.
- **Showed:** `recovery/settle_of_an_append_across_a_loss`. It said "applied" of a row that was gone, and "not applied" of a removal that had happened.
- **Cause:** an append's record is in a data group, and its length in the catalog. A removal's record is in the catalog, and the groups finish it. Neither
  was checked against the losses since.
- **Fix:** if a loss has been accepted since the call, `settle` throws in place of those two answers.
- **Missed at first:** a save that replaces an array removes one too (`recovery/settle_of_a_replacement_across_a_loss`). Its ID now lists the catalog.
- **Cost:** it throws also if that loss spared the call.
- **Test:** that case.
