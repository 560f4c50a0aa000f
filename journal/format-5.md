# Format 5

One change of stored formats serves the whole release: version 5 of the catalog, of group entries and of group states, and version 4 of
log records. Blob files and their index are as they were.

## The rule

A new field is a sub-record with `kSinceFormat = 5`, at the end of its record. Older records are read with its default, so the default must
mean what they meant. A new entry goes at the end of its variant. Nothing is migrated when a node starts. A field is added with the code that uses it, and not before.

## What it has

| for | where | field or entry | default means |
|---|---|---|---|
| accepted losses | catalog, groups | `Doubt`, `Doubts`, `Suspect` | nothing is in doubt |
| replacing an array | catalog | `Publish::Replacing` | nothing is replaced |
| splits | the map | `Splits`: each later tier's first ID, and the parents under way | one tier |
| | catalog entries | `StartSplit`, `FinishSplit` | |
| | a layout | `Tier`, which is 0 in the catalog and set in `Split` entries and messages | the first tier |
| | group entries | `Split`, `EndSplit` | |
| | a group's state | `Family`: forebears, children, births and bequeathed locks | it has never split |
| adding several nodes at once | `ChangeMembers` | `More` | one node at most |
| restoring a backup | catalog edits, group entries | `Reinstate`, `RestoreNames`, `Freeze`, `RestoreReceipts` | |
| copies and tags | catalog edits | `StartCopy`, `EndCopy` | |
| | the catalog's state | `Copies`, a grant's `Original`, and an array's `Standing` | none is under way, and it is an ordinary array |
| | group entries | `BeginClones`, `FillClones` | |
| | a group's state | `Clones`: which are frozen, which unfilled, and since when each is whole | it has none |
| undelete | catalog edits and entries | `Undelete`, `Remove::Manner`, `Apply::Keeping`, `Purge` | a removal keeps nothing |
| | the catalog's state | `Deleted` | nothing is kept |
| | `DropArray` | `Heir` | the blocks are deleted |
| users' classes | a user's record, and `ChangeUser` | `GrantedClass`, and the edit's kind `kSetClass` | none has been granted |

Two things have a new meaning, and no new field.

- **Batches' numbers.** Each of a transaction's writers counts its `Stage` batches in a group from its own multiple of 2^24. Older entries count from 0, and so are writer 0's.
- **Single cells.** If an array's groups began with one cell each at most, splits cut those cells by columns of blocks, so that a group's heirs share its cell.
  `Dealer` works that out from the layout, so the rule says where stored blocks are, and is part of the format.

Two things that were expected to need a field don't.

- **Weights.** A node's disk and threads are facts about it, which change with its options. It reports them in its answer to each probe, as it does a
  full disk. A stored weight would have needed an entry, a command and a way to go stale.
- **Blobs' keys.** The designs on the table filed blobs under a founding group, or under a partition. But a blob that nothing refers to must belong to the group that can
  say whether its upload has ended. So a child takes a blob over by one more ordinary record in the index, for the same place on the disk. The reader already lets
  the newer of two such records win.

`Stage` has no new field, but its batches may now start at any multiple of 2^24, one run for each worker that shares a group.
[Copies, tags and undelete](clones.md) says why those took the fields that they did. A backup has a format of its own.
