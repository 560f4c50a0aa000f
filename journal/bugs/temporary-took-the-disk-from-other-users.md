# Temporaries and unsaved uploads counted toward no quota

- **Found by:** an independent model tester.
- **Showed:** a background user with a quota of 1 MiB filled the disks with a temporary, and a reserved user's write failed. A client without the library could upload until a disk was full.
- **Cause:** only the catalog knew quotas, and it sees only arrays. Nothing took a worker's files away for a higher class.
- **Fix:** each node bounds a user's uploads, staged patches and workers' files, and ends lower classes' workers on a full disk. See [the design](../unsaved-bytes.md).
- **Test:** `users/temporary_takes_the_disk_from_other_users`, `users/three_users_stay_apart` and `cli.Quota/FloodTest`.
- **Cost:** a quota can now fail a step halfway. A write that a full disk refuses asks every node, even if nothing is deleted.
