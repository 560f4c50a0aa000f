# A replacement lost other programs' writes

- **Showed:** a day that was appended between `open_dataarray` and `save(mode="w")` was gone. Beside 25 replacements, 11 of 20 confirmed increments were left.
  A `Dataset` saved to an array's name went under it as a prefix, and the name still gave the old values.
- **Found by:** a tester (model) that did not write the code, before a release.
- **Cause:** the save noted the array's length when it began, and not the length that its input had. Nothing looked at elements.
- **Fix:** it raises `Conflict` if the program's handle is shorter than the array. A save that reads the old array takes its checksum on the computation's snapshot,
  and publishes within an exclusive step that finds the same checksum. The `Dataset` is refused.
- **Tests:** `python/replace_loses_an_appended_day`, `python/replace_loses_others_writes` and `tests/python/test_replacing.py`.
  `python/replace_while_nodes_die` and `operate/replace_near_a_quota` found nothing.
- **Cost:** two more reads of the old array. For 253 MiB on three local nodes and three busy cores, three saves took 0.5 to 0.7 s, and 0.4 to 0.6 s under another name.
- **Tried:** on paper, to lock the array for the whole save. The nightly run would wait for all of it, and a fault at any time could end the locks unseen.
- **Open:** the locks can still lapse between the second checksum's snapshot and the catalog's edit, as when the program is suspended for 3 s (`python/paused_replace_loses_a_write`).
  To close that, the step's commit must decide the edit, as it does an extension.
