# Serial loops run in the program

Since [a later decision](serial-loops-on-a-worker.md), only those do whose bodies need it.

## The problem

A loop whose body writes a static ran on one worker, which had to pass for `main`'s process and then hand its changes back. Each fix
added a guess: which blocks had leaked, whether a sleeping body waited for a thread of `main`'s, what `strtok` pointed to. Seven cases
still gave wrong answers or hung.

## Options

| option | verdict |
|---|---|
| imitate more | reasoned only. A disguised pointer can't be told from a leak, nor a spin from a computation |
| run in the program, and undo a try that fails or conflicts | this was `TARN_DEBUG`. It can't be done beside a running thread, or for a library's state |
| **run in the program, once, under locks** | chosen. A plain loop that throws leaves its statics changed too, so nothing needs undoing |

What had to go was the silent second run. A conflict is prevented by locking first. A lost worker is made good from the kept writes.

Segments stay, as they are the only way for scratch space to use every node. They are used only if the bodies leave nothing that plain pointers
don't lead to. A step that must replay such a loop runs it on workers again, and takes only its writes.

## Figures

Seconds from `./run bench serial`, on three nodes of two threads that share five cores of a busy machine. The two builds ran in turn, three
times each. A run times each loop four times, and these are the ranges of the last three. Loops have ten million iterations unless stated.

| a serial loop with | in a worker (0.3.0) | in the program |
|---|---|---|
| no array | 0.015–0.021 | 0.010–0.037 |
| an assignment | 2.6–3.5 | 0.75–1.08 |
| a read | 0.048–0.070 | 0.068–0.150 |
| a million scattered reads | 0.036–0.063 | 0.078–0.155 |
| scratch space, so in segments | 0.044–0.055 | 0.047–0.074 |
| 10 assignments, 50 times | 0.10–0.15 | 0.27–1.06 |

So a short loop costs at least 3 ms more. It now takes locks, though that part was not timed alone. On one machine these figures don't show that
all the blocks cross the program's own link.

## What failed

- **Reading through the step's cache,** as `TARN_DEBUG` did, took 0.63–0.85 s for the loop with a read, and 0.20–0.24 s for the scattered one, in one
  run. Whole blocks now go into the table that a body reads inline.
- **Taking the locks at once** if a loop is known to be serial, which spares it a snapshot. The 50 short loops took 0.43–1.09 s, against
  0.39–0.79 s without, and 0.25–0.52 s in 0.3.0, timed as above on a busier machine. So it was dropped.
- **Deleting the segments' watchdog,** since the caller's alarms also watch them. After a stalled tile the patience is 16 s, so
  `bodies/stencil_starves_set_up` took 21 s for 6.6. It is back.

## What it costs

A crash in a serial body ends the program. Every open array is locked, used or not.

## Threads that wait for each other

Those locks hung two programs that 0.3.0 ended: a body that waits for a thread that writes, and an exclusive step that waits for a thread that runs a serial
loop (`bodies/serial_loop_awaits_a_writer`). Nothing shows which thread a sleeper waits for. To fail the waiter would break right programs on a wrong guess, and
needs a check at every way to write. So the loop does without the locks once their holder has slept for 2 s with no time limit. Its save checks what it has read anyway,
so a wrong guess costs an error only if there is a real conflict too.

Three more programs still hung: a body or an exclusive step that polls, and a body that waits for another thread's serial loop (`bodies/serial_loop_waits_unseen`). A poll can't be told from work,
so the holder's *progress* is watched: its iteration, and its step's operations. After 30 s without any, in which it used under a hundredth of a core, or else after 10 minutes, it counts as asleep.
A body then also loses its turn at the statics, and the two loops run side by side as they would in the plain program.

A loop that goes ahead of a step which was only slow still fails if they conflict, with a message that says so. No rule can avoid both that and the hang: the two programs look the same for any
length of time, and a body that has run in the program can't run again. Locking an array only at its first use would spare unrelated arrays the wait, but not settle that case.

## Errors within a region

g++ ends the program if an exception leaves an OpenMP region (`bodies/bad_index_in_a_serial_region`). To jump out of one thread's share would leave the others
at a barrier or a lock, and the program can't give up its pool as a worker does. So the access is skipped, and the loop fails after that iteration. The price is a
made-up 0 in what that iteration leaves in variables.
