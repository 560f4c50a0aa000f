# `tarn undelete` brought back an older array

- **Found by:** an independent model tester.
- **Showed:** Ann replaced an array, the operator removed the new one, and her undelete gave the old values.
- **Cause:** an array that the asker had removed went before any later one that another had.
- **Fix:** that preference now only chooses among owners, for the operator. An owner's last array always comes back.
- **Test:** `users/undelete_brings_back_an_older_array`.
- **Cost:** a flag in the edit, so that older logs replay as they were.
