# Copies of one moment were put in doubt

- **Found by:** an independent model tester, in [an earlier fix](older-copies-of-one-group-passed-for-idle.md). No release had it.
- **Showed:** a node died, the others restarted while its repair was half done, and all folders were copied. Their adoption put every array in doubt.
- **Cause:** the dead node took itself for a voter of a group that had moved on, and so took that group's restart for proof that it had run since its copy.
- **Fix:** an era names the voters that restarted, and proves something only of them. The log's memberships would not do, as compaction drops them.
- **Test:** `recovery/copies_of_one_moment_are_put_in_doubt`.
- **Cost:** three IDs in each such era, within version 6 of the log's records.
