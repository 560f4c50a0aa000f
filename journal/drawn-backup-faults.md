# Drawn faults in a folder of backups

`tests/bugs/backups/drawn_faults_harm_no_kept_backup.py` has two clusters back up, prune and restore in one folder. It holds a node at a drawn call on a file, and then kills
processes, swaps the mount, fills the disk or lets other commands overtake. It also flips bytes and adds foreign files. Each kept backup is restored whenever a file that it may need has changed.

A round has every episode once, since some bugs need three rare things in a row. The seed fixes the draws, but not the order in which the nodes make their calls.

`EVERY_CALL=1` cuts the power at each call in turn that changes a file. It passed once, with 157 backups, and is too slow for CI.

Each fix below was taken out of a build, and seed 1 then failed. Three of these builds passed at first, and the episodes were sharpened until they failed.

| taken out | what the test saw |
|---|---|
| the folder's identity, and the checks before a failed backup cleans up | a kept backup lacked a file |
| the folder's identity, and a prune's list of manifests | a kept backup lacked a file |
| a new backup's number must be the highest | a number was used again |
| a prune counts only its own cluster's backups | another's was deleted |
| a restore takes its own cluster's newest | it gave the other's values |
| a file is deleted only if its heading is Tarn's | a foreign file was gone |
| a backup reads what it reuses | the new backup could not be restored |
| a prune reads a kept backup | the last whole one was deleted |
| a restore checks only the blobs that it loads | one flipped byte cost several arrays |
