# One commit decides an extension

An extension changes two things that have separate logs: blocks, in data groups, and the length and attributes, in the catalog.

**Decision.** The step's own commit decides. Just before it, the step claims the array in the catalog, which settles all that
could refuse the change. The catalog's leader then learns the outcome from the step's named record, and so do readers until it
has. A claim lasts for one commit, not for the function. [The protocol](../docs/internals/layout.md#extending-an-array).

A claim holds both the step's name and its transaction. The name's record lasts as long as the array, so the answer is there after
any outage. The transaction is what gets aborted, so a slow step tries again and doesn't fail.

| option that lost | why |
|---|---|
| the catalog's edit decides, as it did | the function's other writes would have to stay prepared until then, which makes the catalog a recording group of the commit protocol |
| claim before the function runs | rivals must either wait for a function or evict it, and eviction let two of them stop each other for ever |
| the program tells the catalog the outcome | it may die, and another user can neither settle its step nor edit its array |
| keep the length in a block | every `open` and `list` would read data groups, and attributes would still be in the catalog |
| keep large coordinates in the catalog | they can be gigabytes, and each append would log them all |
| keep replaced coordinates for a day | an array that grows every minute would hold 1,440 copies against its owner's quota |

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/layout](../docs/internals/layout.md).

### Extending an array

1. The user's function writes the new blocks through a longer handle.
2. The step *claims* the array. The catalog checks the owner, length, coordinates and quota, and records the new length
   beside the old. An array has only one claim at a time. The arrays that the step has read must still exist, and
   their removal or replacement waits for the claim's end.
3. The step commits. It doesn't matter if the program dies after this.
4. The catalog's leader asks the recording group whether the step was applied, and ends the claim.

While a claim is open, `open` and `list` ask that group too, and rival claims wait. If a commit keeps a rival waiting
for 3 s, the leader aborts it before it ends the claim, so that it can never write.

A program that has lost such a race asks the catalog for a *pause*, during which others' claims and edits of the array
wait for up to 3 s. Pauses only prevent starvation, and every check is still made.

### Which extensions are allowed

These add to [reference/arrays](../docs/reference/arrays.md).

- An array from before release 0.2.0 can't grow until its values are written into a new one.
- Times in a coordinate such as `XTIME` may repeat only if they are the starts of forecasts, or if the axis is already labelled by
  an ascending coordinate, by places or by names.
- An extension also conflicts if the array first gains coordinates meanwhile. Other changes, such as a new name, are kept.
- If the nodes that are saving an extension don't answer, `describe` waits, and listings mark the array as `may be longer`.
