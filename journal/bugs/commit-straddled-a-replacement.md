# A C++ step and a replacement were saved in no serial order

- **Found by:** an independent test of steps.
- **Showed:** with no fault, Python replaced x by y + 1 while C++ saved y = x + 1, and each had read the other's old value.
- **Cause:** the C++ step prepared in x's group, and waited in y's behind the replacement's hold. Its part there didn't name x, so nothing saw that x had been dropped.
- **Fix:** every part names all the arrays of its transaction, and a group refuses it if one is dropped. A hold ends only once all groups have dropped the replaced arrays.
- **Test:** `Replacing.EndsACommitThatHadPreparedInTheOldArrayAndNotYetInAnInput`.
- **Cost:** 8 bytes for each array in each part, in the groups' format 6.
- **Tried,** on paper: to ask the catalog after the prepares. That adds a round to every commit.
