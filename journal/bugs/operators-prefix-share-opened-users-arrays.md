# The operator's share of a prefix opened users' private arrays

- **Found by:** an independent model tester.
- **Showed:** after the operator's `tarn share era5/ --everybody --write`, Bob read and overwrote Ann's private `era5/tas-normal`.
- **Cause:** for the operator, the command took every owner's arrays. A user's array that was itself named `era5/` also took the prefix's place.
- **Fix:** the catalog chooses the arrays, and takes only the asker's own. An array whose name ends with a slash stands alone only for its owner, and a stop covers both.
- **Test:** `users/operators_prefix_share_opens_users_arrays`.
- **Cost:** the operator must name another user's array in full.
