# Scratch space in a static or thread_local

## The problem

Any write to such a variable made a loop run on one thread of one node. Old physics code is full of work arrays and of tables behind a
`first` flag, and none of it depends on the order. On 100 nodes that costs a hundredfold and more.

## Options

| option | verdict |
|---|---|
| trap each access, and see whether a read comes before a write | reasoned only. Microseconds an access, and `vector::resize` reads the old size |
| give each iteration fresh state, or poison it | reasoned only. Unsound: a flag that one iteration sets for a distant one just gives another number |
| try a sample both ways | reasoned only. Unsound for the same reason |
| run segments from a guessed state, and run them again from the true one | reasoned only. Sound, but the second runs come one after another |
| **warm up on the iterations before a segment, and compare states at each seam** | chosen. One launch, and two fingerprints a node |

It needs no idea of what scratch is. Equal states at a seam give equal iterations after it, whatever the body does.

It had been turned down on the guess that heap addresses would never compare equal. But bodies' blocks come from an arena that is at the same
address in every worker, and a `thread_local std::vector` matched at the first try.

## Figures

Seconds for a `reduce` of 2 million iterations with 64 doubles of work space, on three nodes of two threads on one very busy machine. One
run of each program, with four loops in it: the first, which finds out, and the range of the others.

| work space | first | later | with `TARN_SERIAL=1`, which is the old way |
|---|---|---|---|
| local | 0.11 | 0.067–0.073 | 0.41–0.43 |
| static | 0.18 | 0.134–0.140 | 0.37–0.41 |
| `thread_local std::vector` | 0.18 | 0.131–0.139 | 0.35–0.41 |
| static, beside a counter | 0.64 | 0.40–0.41 | 0.35–0.37 |
| Fortran `SAVE`, with a table behind a `first` flag (a lighter body) | 0.062 | 0.026–0.029 | 0.047–0.049 |

A loop that really is serial pays for one failed try, once.

## What had to be guarded

- **A wrong state can hang a body.** If iteration 0 sets a step size, a later segment loops for ever on 0. So a segment that makes no progress is
  given up. The clock decides only how the loop is run.
- **State that no fingerprint sees.** With a `first` flag and a file that is read in order, the variables match at each seam and the file's position
  doesn't. A body that uses a path or starts a thread runs whole.
- **State in the kernel itself.** A serial reduction along axes keeps its open totals there. I had missed it, and the drawn bodies gave wrong sums at once. It runs whole.
- **Work arrays that are only partly set** keep what earlier iterations left, so one warm-up iteration would seldom do. 32 is a guess, 1.6% of the least segment.

## Not done

A node's other threads stay idle, as they would share the statics. Segments are whole chunks of 2,048 iterations, so a short loop of long iterations gains nothing.
