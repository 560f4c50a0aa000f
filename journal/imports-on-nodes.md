# Imports and exports on the nodes

## The problem

One importer reads about 400 MB/s at best, because netcdf-c allows one thread, so 30 TB would take 21 hours. The nodes have the cores, but a worker
runs users' code, and so may neither write to a shared file system nor read one user's files for another.

## Choices

These were reasoned, and only the chosen way was built.

| question | chosen | the other way |
|---|---|---|
| running tasks | as the bundles of a graph, which brings placement, loans and replays | a service in the node would need its own recovery, and would load netcdf-c beside the store |
| who starts `tarn-files` | a second keeper, forked before the worker is walled in | the interpreters' keeper is inside the worker's walls, and runs any program |
| reading | the node lends each file | Landlock alone would show a neighbour's store or a key that lies in a user's folder |
| the operator's rules | flags of `tarn node` | in the catalog they would change a stored format |
| links in a rule's path | never followed | a user could point their own folder at another's |
| is it the same file? | its inode, size and time must be what the command saw | a node's disk may hold another file at that path |
| a task that fails | the command does it again | passing the error on can't tell a bad file from a node that lacks the mount |
| an export's files | the command makes them empty, in a draft with a secret name, and a node fills them | files that a node made would belong to its account, and the user could not change their permissions. A lost node could also leave more |
| a lost node that writes late | all tries write the same bytes in place, or the draft is dropped | renaming from a temporary name would let a try from an older snapshot win |

A node may therefore only write to files that exist. It can't make, rename or remove any.

Six of the import's test files, with 258 cases, also passed with `--on nodes` added to every import.

## What is left

- An append to an array that exists reads its values in the command, as they must all be in one step.
- An export makes, opens, closes and syncs each chunk's file from one thread of the command. For 30 TB, choose large `--chunks`.
- No network file system was tried.

## Figures

`./run bench import` takes 1,000 compressed files, of 518 MB in all, into eight nodes. With all eight on four busy cores, the command alone took 5.5 and 4.4 s, and the nodes 2.4 s both times.
It has not been run with a core for each node.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/python](../docs/internals/python.md).

### On the nodes

`src/files/nodes` turns opening files, importing a tile and exporting one into tasks, and runs each batch of them as a
graph of one stage. In place of Python, the worker's second keeper starts `tarn-files`, with its user's folders.
A task checks that each file has the stamp that the command saw. The command joins the files' descriptions,
and itself repeats any task that fails, so its errors are the same either way.

For an export, the command makes each chunk's file, and lets any account write it while a node fills it. Only the draft's
secret name protects it meanwhile. If an array is written between two batches, the command drops the draft and starts again
by itself.
