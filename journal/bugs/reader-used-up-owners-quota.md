# A reader used up the owner's quota

- **Showed:** each day a reader made an array `like` one that its owner appended to. On the seventh, her append was refused for her quota, and removing the array did not give it back.
- **Found by:** a tester (model) of the operator's tools.
- **Cause:** each append makes a new hidden array of coordinates. The reader's arrays kept the old ones, which still counted toward their owner's quota.
- **Fix:** coordinates that only other users' arrays name count toward the quota of one of those users.
- **Tests:** `operate/reader_uses_up_owners_quota`.
- **Cost:** that user's usage can grow with no act of theirs. Only the operator's `tarn user list` shows the move, as a user's own goes by the arrays that they can see.
- **Tried:** on paper, copying the coordinates in `like=`. That would miss a C++ program that passes the attributes on.
