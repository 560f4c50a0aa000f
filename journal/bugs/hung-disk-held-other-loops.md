# A hung disk still held loops: on one machine, under a spill file, and at a program's second run

- **Showed:** as loops that neither ended nor failed. In the last two cases every node was `up`.
- **Found by:** reading, and the last by a tester (model) of the core, with `fsfreeze`.
- **Cause:** a cluster on one machine ran no judge, so it set no node aside. And a node timed neither its workers' files nor the making of their folders.
- **Fix:** the judge runs on one machine too, and hears there only of disks that hang. A node times the making of a worker's folder, and while it has workers it times a small synchronous write of its own beside
  their files every 2 s (`node/disk_pulse`).
- **Tests:** `store/hung_disk_on_one_machine`, `store/hung_disk_under_a_spill_file` and `store/hung_disk_holds_a_second_run`.
- **Cost:** that write. On one machine each node reports every 2.5 s, and each program waits for news at three nodes.
- **Tried:** on paper, having workers time their spill files. A user's program could then claim a hang, and have any node replaced.
