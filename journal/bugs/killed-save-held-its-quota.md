# A killed save held its user's quota, unseen

- **Found by:** an independent model tester.
- **Showed:** the rerun of a killed job was told for ten minutes to remove arrays, while `tarn user list` showed room.
- **Cause:** a pending array counts until its lease ends, and listings leave it out.
- **Fix:** a program opens its pending arrays once a second. When a quota or a disk refuses a user, the catalog's leader waits until each of theirs is heard of, or has been silent for 8 s, and removes the silent ones. The list of users asks the catalog what counts.
- **Test:** `users/killed_save_holds_its_quota_unseen`.
- **Cost:** three small messages a second for each pending array. A program that is paused or cut off for 8 s loses its save, with an error, if its user needs the room just then. A shorter lease for all would have failed such programs for nobody's gain.
