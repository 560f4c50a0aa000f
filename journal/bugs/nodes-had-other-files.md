# A body read another version of a file on one node

**Showed** as a sum of 1000 for 1200 (`loops/nodes_have_other_files`).

**Cause.** The stamps of used files were compared only between a loop and its replay.

**Fix.** The caller compares each with its own file. If it can't match one, it asks every node, and fails the loop unless all agree. Equal inodes,
sizes and times pass unread, so a shared file system costs the caller one `stat` a file.

**Not chosen.** To compare only the nodes that ran the loop. A call that runs on one node would still give that node's answer
(`loops/one_node_reads_another_file`).
