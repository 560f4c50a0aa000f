# Pauses give the loser of a race its turn

Exports, readers of large coordinates, editors and extensions all look an array up, work, and start again if it has changed. So a slow
one never got through beside a quick one.

**Decision.** After a loss, a program asks the catalog's leader to hold back others' changes of that array, for 3 s at most. The leader keeps that
in memory only, and nothing safe rests on it.

| option that lost | why |
|---|---|
| lock the array's blocks | edits of coordinates write none |
| keep replaced coordinates for some minutes | a quick appender would hold thousands of copies, and exports and editors would still starve |
| log the pause | it would need a clock in the replicated state, for no gain |
| hold editors off while an extension's function runs | that may be hours |

## Turns

A rewrite of coordinates may take longer, so its pause is a *turn*: the program sends it again every 0.75 s, which keeps its place if the user may
change the array. Before an extension claims, or an editor stores coordinates, it asks whether a turn is taken, and if so waits for one of its own.
