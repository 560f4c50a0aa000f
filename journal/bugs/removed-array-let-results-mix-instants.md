# A result of a removed array met values that were written later

- **Found by** an independent test of the manual's promises.
- **Showed:** another program added an inbox to a total and removed it. An earlier result of the inbox, plus the total, was saved as 110 for 105.
- **Cause:** to let results of scratch arrays meet, any result whose array was gone passed the check.
- **Fix:** such results may meet each other, but all else must have been as it is when they were read.
- **Test:** `xarray/removed_array_lets_results_mix_instants`.
- **Cost:** once another thread or program has removed a scratch array, its result conflicts with arrays that were made later, unless you `.load()` it.
- **Left:** two results mix instants unseen if both their arrays have been removed. A lone program's scratch arrays leave the same evidence.
