# A replacement lost other programs' writes

- **Showed:** a day that was appended between `open_dataarray` and `save(mode="w")` was gone. Beside 25 replacements, 11 of 20 confirmed increments were left.
  A `Dataset` saved to an array's name went under it as a prefix, and the name still gave the old values.
- **Found by:** a tester (model) that did not write the code, before a release.
- **Cause:** the save noted the array's length when it began, and not the length that its input had. Nothing looked at elements.
- **Fix:** it raises `Conflict` if the program's handle is shorter than the array. A save that reads the old array
  [holds its blocks](../../docs/internals/commit-protocol.md#replacing-an-array) with a prepared transaction whose outcome the catalog records. No message or format changed. The `Dataset` is refused.
- **Tests:** `python/replace_loses_an_appended_day`, `python/replace_loses_others_writes`, `python/paused_replace_loses_a_write`, `tests/store/replacing_test.cpp` and `tests/python/test_replacing.py`.
  `python/replace_while_nodes_die` and `operate/replace_near_a_quota` found nothing.
- **Cost:** a snapshot, and two log entries in each of the old array's groups. It reads no block.
- **Tried:** to compare checksums, and publish within an exclusive step. The locks could lapse between the second checksum and the edit, as when the program was suspended for 3 s.
  It also read the old array twice more: for 253 MiB on three local nodes and three busy cores, three saves took 0.5 to 0.7 s, and 0.4 to 0.6 s under another name.
- **On paper:** a lock for the whole save would hold up the nightly run, and could lapse too. Writing in place can't change a shape or type.
  If a step's commit decided the edit, as it does an extension, every look-up of a name would have to allow for one that is undecided.
- **Also found,** by reading: the edit compared lengths without waiting for a claim, so it could miss an append that had just been confirmed. It now waits.
