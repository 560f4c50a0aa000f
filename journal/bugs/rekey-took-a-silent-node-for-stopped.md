# `tarn rekey` succeeded beside running nodes

- **Found by:** an independent model tester.
- **Showed:** a paused node, or all nodes if the operator had deleted the leaked key, went on serving the old key. A linked `node.key` was replaced by a file, so its target kept the old key, and root's new key was closed to the nodes' account. `tarn user list` called the ended keys valid.
- **Cause:** any node that gave no good reply counted as stopped, and the catalog never heard of the new key.
- **Fix:** a node has stopped only if its folder is at hand and not in use, or if its machine refuses its port. Keys are replaced behind their links, for their owners. Each leader of the catalog logs a mark of its key, and a new mark revokes all users' keys.
- **Test:** `users/rekey_succeeds_beside_running_nodes`.
- **Cost:** a machine that is off can't be told from one that is cut off, so the operator must name it with `--off`.
- **Left:** a node that is started with its host's old copy of `node.key` still takes the old keys. No other node hears it. (`users/node_with_its_old_key_serves_after_a_rekey`)
  An earlier release's catalog has no mark, so a key that is replaced before this release's first start leaves the ended keys listed as valid, though they are refused. The cure needs a new field in `node.key`. (`users/rekey_at_an_upgrade_lists_ended_keys_as_valid`)
