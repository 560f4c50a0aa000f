# `tarn init` replaced keys that were not its own

- **Found by:** an independent test of upgrades and the operator's commands.
- **Showed:** several at once all succeeded, and could leave keys of different clusters. One alone overwrote the keys of a folder that had lost its `cluster.toml`.
- **Cause:** `create_cluster` took no lock, and guessed that any keys without that file were left by an interrupted creation.
- **Fix:** creations lock a file, `.creating`, which also says whether one was interrupted. Otherwise a key that exists is refused.
- **Test:** `bugs.hangs.two_inits_make_unmatched_keys` and `bugs.operate.init_replaces_keys`.
- **Cost:** keys that an earlier release's interrupted creation left must be deleted by hand.
