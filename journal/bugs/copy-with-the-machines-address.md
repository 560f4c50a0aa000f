# A command on a copy of a local cluster changed the original

- **Showed:** `tarn rm --dir COPY` removed the original's array, once the hosts had been changed to the machine's own address
  (`operate/copy_with_the_machines_address`).
- **Found by:** a tester (model) of the operator's tools.
- **Cause:** a folder was told from its copies only if every host was written as loopback.
- **Fix:** any name or address of this machine counts.
- **Tests:** the case.
- **Cost:** reading such a folder's `cluster.toml` looks its host up.
- **Tried:** only reasoned about: asking just for a single host. A user on another machine who shares the folder would then be refused.
