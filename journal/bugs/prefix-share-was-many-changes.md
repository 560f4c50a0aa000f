# Ending a prefix's shares missed an array, or took 8 s for each

- **Found by:** an independent model tester.
- **Showed:** `tarn share p/ bob --stop` succeeded and left Bob an array, while a job swapped two names. Beside a group with no majority it ended one share every 8 s.
- **Cause:** the command listed the names, and then sent one edit for each name and user, and awaited each one's confirmation.
- **Fix:** one `Share` edit carries the prefix and all the users. It is confirmed once, and answered only when removed arrays under the prefix are dropped, as their handles keep their rights until then.
- **Test:** `users/prefix_share_misses_an_array_that_is_renamed` and `users/prefix_share_ends_one_array_in_eight_seconds`.
- **Cost:** the edit has two more fields, in format 8 of the catalog.
