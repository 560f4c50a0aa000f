# The operator's replacement took an array from its owner

- **Showed:** after the operator corrected an array with `mode="w"`, its owner could neither end its shares nor append to it.
- **Found by:** an independent test of users.
- **Cause:** the successor belonged to its creator, and the old owner got only a share.
- **Fix:** it goes to the old array's owner. As in a restore, no quota refuses that. Entries of format 5 replay as they did.
- **Tests:** `users/operators_replacement_disowns_a_user`.
- **Cost:** a flag in the catalog's `Publish`, in format 6.
