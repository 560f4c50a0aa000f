# A disk that hung on an idle cluster held up a program's first loop

**Showed** as `operate/hung_disk_holds_a_first_loop`. The loop neither ended nor failed, and every node was `up`.

**Found by** a tester (model) of the operator's commands.

**Cause.** A node knows that its disk hangs from the store's own calls. The store was idle, and the write of the program's executable was not timed.

**Fix.** That write is timed with them, a MiB at a time. The node is then `failing`, and the loop goes on without it.

**Tests.** That case, and `store/hung_disk_passes_for_up`.

**Cost.** None. [Other ways](hung-disk-held-other-loops.md) remained.

**Tried.** At first the write was not timed on nodes that `tarn up` starts, as a tester (model) of the fix found.
