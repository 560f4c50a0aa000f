# A replay saved what a rewritten file gave

**Showed** as a step that was saved with the second day's input in both days' rows (`loops/replay_finds_another_file`).

**Found by** a tester (model) of the core.

**Cause.** A step's loops run again after a fault, a caught inner step or a new array, against the files of that later moment.

**Fix.** A launch hashes each file and listing that its bodies use, when they first do and again as it ends. Shipped calls' replies carry theirs.
A replay that finds another hash fails the step. A loop outside a step simply runs again.

**Tests.** The case, and `loops/replay_finds_another_listing`, for the dot files, odd names and links that a tester (model) of this fix found missed.
The case first required a `Conflict`. When that became a plain error, which nobody retries, the case took any `tarn::Error`, and an independent check (model) found it looser.
It now requires exactly that class, and the message.

**Cost.** Each worker reads each such file of up to 4 MiB twice more in each launch. A larger one goes by its size and time, so copies on the nodes' own
disks with different times can fail a replay. Outcomes and calls' replies have a new field.

**Tried.** On paper, a digest of the launch's writes. It would cover clocks too, but increments and blind writes make it depend on the snapshot.
