# A node emptied a `workers` folder that was not its own

**Showed as** `operate/node_empties_foreign_folder`.

**Cause.** Any unmarked folder was claimed, and all of `workers/` was deleted at each start.

**Fix.** A node refuses an unmarked folder with foreign files in `store/` or `workers/`, before it changes anything, and deletes only
`program-N` and `scratch-N`. A new cluster also no longer replaces a `node.key` or `client.key` that is not Tarn's.

**Tests.** The case; `FoldersTest.ANodeLeavesOthersFilesAlone` and `NewClusterTest`. **Cost.** None.
