# A copy of an early release's store passed for the original

- **Found by:** an independent review of the manual's caveats.
- **Showed:** `recovery/copy_of_an_early_release_passes_for_the_original`. Old copies served with no adoption, so later writes were gone unmarked.
- **Cause:** releases up to 0.3.0 noted no [origin](../../docs/internals/replication.md#copies).
- **Fix:** `cp -a` and `tar` keep a file's time of writing, so a copy was written before it was born. A store with no origin whose logs are all like
  that is a copy. The node notes so before it writes anything.
- **Cost:** such folders that are moved to another file system just before an upgrade must be adopted, as later ones must.
- **Test:** that case.
- **What stays:** a copy that doesn't keep times has the same bytes and times as a store that was written at that moment, so nothing can tell them apart.
