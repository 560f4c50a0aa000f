# `tarn up` started other machines' nodes

- **Found by:** an independent test of upgrades and the operator's commands.
- **Showed:** after `tarn add --host`, it made empty folders for those nodes, started them, and failed when they could not listen.
- **Cause:** it took every node of `cluster.toml` for a local one.
- **Fix:** it starts those whose host is an address of this machine, and never changes the ports of a cluster that has others.
- **Test:** `bugs.hangs.up_starts_other_machines_nodes`.
- **Cost:** a look-up of each host's name.
