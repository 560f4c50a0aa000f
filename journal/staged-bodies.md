# Staged bodies, and plans on the same mechanism

## Problem

A shipped lookup ran its body twice, was left once with a jump, and waited for memory at each read. A call also passed through the runtime
four times. A trial that compiled a body as tight loops cut at each read gained in every setting, but handled only batches that were all alike.

## Design

[The manual](../docs/internals/exchange.md#staged-bodies) has it. These were the choices.

| question | taken | passed over, and why |
|---|---|---|
| iterations that differ | keep the commonest path, and put the rest off to the list's end | a tag for each iteration in every later step. All the runtime's loops would lose their one array and one kind |
| skipping the first stage where a record arrives | only if a *survey* shows that every iteration's first event is that read | always, as the trial did. A record that the general version made may have had an earlier read of its own write, or of a cyclic array, and the stage would have given that read the wrong value |
| computing a position once | store the known index back into the body's own variables, if they are local and `const`. With the loop's own index too, gdb could no longer print that | stating that the two are equal. Reasoned only: the compiler may keep either |
| a failure in a stage | drop the batch, and let the general version meet it | finding the iteration |

The lookup's second stage has one division where it had six, and its third none.

## What it gains

The nightly run at 768 x 1280 on four nodes and four cores of a busy Zen 5, in turn. Seconds for four cycles, with the saves that overlap them.

| | lookup | column | patch |
|---|---|---|---|
| before | 1.07, 1.04 | 0.32, 0.28 | 0.31, 0.27 |
| stages | 0.66, 0.64 | 0.29, 0.22 | 0.32, 0.29 |

The patch call gains nothing. It was already traced and unchecked, and its check still takes 0.44 µs beside 1.1 for the sum: g++ doesn't
vectorise a reduction into a thread-local, and doesn't see that the check's inner loops repeat.

## What failed

| attempt | what happened |
|---|---|
| storing the index back in every version's text | a dense row no longer knew its reads' distances in time, and reductions took twice as long. An access now asks first whether it is dense |
| the iteration's state in a local, behind a thread-local pointer | the pointer's store survives any branch, so the whole local is built for each iteration |
| two flags in place of a phase, so that g++ would peel a loop of reads | it didn't, and conditional reads kept their loads from the guard page. A loop of reads whose length is not a constant has no first stage |
| all four stages at both widths, inlined early | compiling took 1.7 to 2.2 times as long. With one wide stage, and inlining after the early passes, it takes 1.4 to 1.6 times (`cg` and `shallow_water`, on a busy machine) |
| stages under clang 14 | 80 drawn runs were right, but none used a stage, so clang no longer compiles them |
| leaving out the stages of bodies that have too many reads | g++ 12 doesn't know the count early enough, and it saved nothing |

No other way of running an iteration became needless. A body that calls `exp`, throws or has five reads still needs abandoning and the
windowed calls. Calls that fetch are scouted in stages, but run in the general version.

## Plans

A repeated loop's plan is two more stages: see [plans](plans.md), which also has what made stages slow to compile.

## When stages are not used

An *event* is a read, the element of an `on`, the check of that call's reads, or a call of `lanes`.

| if | then |
|---|---|
| the body may throw, print, allocate, write a global or set `errno`, as `sqrt` and `exp` may | it has no stages. The compiler decides that, and a load from the guard page shows its answer |
| a stage needs a value that it lacks, as in a loop of reads whose length is not a constant | that stage is not used again in the launch |
| iterations of a batch differ in their events or writes | the commonest path goes on, and the rest make batches of their own |
| an iteration has more than three events or four writes, reads its own write, is out of bounds, or must wait | the general version runs it |
| every iteration makes more than four reads | only the first stage is compiled, for the scout |
| a call reads outside its block, has a vector as an argument, or is to fetch its data | the same |
| iterations take over 40 µs each, the loop has failed, the processor lacks AVX2, or the program is built with clang or OpenMP | the same |
