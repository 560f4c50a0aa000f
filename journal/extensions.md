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
