# Testing the library

The library was written in one go, and had run little but the first program. It was then read line by
line against the table of what a program means, and each doubt became a test that was run before any
fix. `tests/library` holds them.

## How it is tested

A program connects to one cluster under one policy. So `library_test` starts the clusters, and runs a
second GoogleTest program, `library-scenarios`, on each. Another thread stands for another program where
a test needs an exact interleaving, since a step covers only its own thread.

The random tests give each body a *script*: a few reads, assignments, increments and nested calls, whose
indices and values come from a hash of everything read so far. One wrong read therefore changes all
that follows. The same script runs against a serial model. Generating C++ for each seed was only
considered: at over a second to compile each, it would allow far fewer seeds. The price is that scripted
bodies are never inlined, and miss the path that abandons and replays an iteration. `scattered.cpp`
covers that with bodies written by hand.

## Bugs found

| bug | how it was found | fix |
|---|---|---|
| A writing `reduce` whose operator threw in the last merge, in the caller, threw an `Error` after its writes were saved | reading, then a test | the last merges come before the save |
| Two float increments of one element in a step's closure made it a read, so the step conflicted where it should merge | reading, then a test | later increments are kept, and summed again in each replay |
| One thread's crashing bodies failed another thread's healthy loop with "its workers keep ending" | a test | workers that the program itself stopped are not counted as deaths |
| When many workers ended at once, each try found one, and a healthy loop ran out of tries | the fault test, on 40 nodes | one missing worker restarts all |
| One node with a full disk failed every new program, as it could not store the executable | the fault test | that node is passed over |
| With a machine of 8 nodes cut off, a 1 s loop took 9 to 20 s: tries found one silent node each, and doubled their patience | the fault test | keep-alives mark all silent nodes, and patience doubles only for a repeated suspect |
| A step's puts, increments and scattered writes piled up on blocks that it never read. Rewriting 8 MiB passed 48 MiB on a node | the test of another limit gave the wrong refusal | earlier writes are applied when more arrive |
| After a write too large for the disks, they stayed full for 15 s, for everybody | a test took 17 s | a failed save aborts its uploads at once |
| Rewriting a 4 MiB array quickly filled disks of 128 MiB, as replaced blocks stay for seconds | a test | one more try once the program's own garbage is gone |
| A forked child hung | reading, then a test | a clear error |
| An overlapped save that failed as the program ended left exit code 0 | reading, then a test | exit code 1 |
| `exit` in a body was tried six times, and the error named no iteration | a test | the linker wraps `exit` |
| An exclusive step gave `Conflict` after 20 refusals on an array that it only wrote | reading, and the fault test | it retries for 30 s (at first 2 s, which was too short), then locks everything and validates |
| A thread that kept opening arrays could restart another's loop for ever | reading only | new arrays are looked for once in each operation |
| Overlapped steps, their list of commits, and a step's kept puts had no bound | reading only | each has one |
| A tuple of sums threw on an empty domain; an empty domain could have strides that overflow; `get()` of 30 TB threw `bad_alloc` | tests | |

## Wrong guesses

- The random tests were expected to find wrong bits in the merging of writes. They found none, on
  their first run or since. Every bug above lies in a failure path or a limit.
- `auto t = a(i); ...; return t;` was expected to compile through an implicit move, and read late. With
  g++ 12 it does not compile, and a test keeps watch. Returning a `volatile` element would also stop an
  explicit `std::move(t)`, and optimised as well in a small trial, but it would break helpers such as
  `[=](Index i) { return a(i); }`.
- A constant `std::bit_cast` can't be made to see a pointer inside a captured array, even from non-zero
  bytes. Scanning captures at launch for values that look like addresses would refuse a right program
  now and then, so such a body is left to crash, which fails only its loop.
