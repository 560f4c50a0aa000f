# Repeating scattered loops

## The problem

A lost worker restarted a scattered loop everywhere, so a loop that was longer than the time between faults never ended. A slow
worker set the pace. The nightly run's lookups and calls are its longest phase, and beyond memory a replay is a second pass over the disk.

## The design

**An iteration is atomic at the worker that finishes it.** Records that are still on their way mean nothing, and are dropped at a fault.

1. Each thread copies the writes that it sends, and notes which iterations it has finished. From time to time it lets its running
   iterations end, and *seals* what it has noted. What is sealed outlasts the workspace, in pages that may spill.
2. After a fault the caller makes a new workspace and replays, as before. A loop that it has tried already is *resumed*.
3. The survivors send their sealed writes to the new homes, and tell each iteration's origin that it is finished.
4. Once all of that has arrived, the origins start the other iterations. A sweep reads only the blocks that those need.

So an increment counts once: the new workspace starts empty, and each iteration is either in one survivor's pages or is run.
No body need repeat itself, and no parcel needs a name.

A worker's pages count only if it took part in the try before, as others may have run its iterations in a try that it missed.
They are also dropped if an array that they read has changed, or has been written again by a replay. Whatever a thread can't
account for, such as output or a write in place, it doesn't seal. Dropping any pages is always safe, and dropping all is the whole replay.

## What was rejected, by reasoning

| option | why not |
|---|---|
| Senders keep each parcel under its lot and try, and receivers use accepted tries | Records hop, so a lost worker's lot has descendants everywhere. It needs bodies that repeat themselves, and keeps records as well as writes. |
| Run again the iterations whose results were at the lost home | They read all blocks, so it is a second pass over the disk. |
| Cut the loop into ranges of iterations, and save each | One pass over the disk for each range. |
| Resume with other homes, for a slow machine | It scouts again, which is too dear for a spell of two seconds. |

## Slow machines

Scouting, receiving, holding writes and saving all follow the homes, so only other homes relieve a machine that stays slow.
Within a launch, a machine that falls behind hands the blocks that it has not swept to others, for all of a convoy's loops at once.
