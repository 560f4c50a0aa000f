# A replay that had to be serial was tried for ever

- **Found by:** an independent test of loops.
- **Showed:** after a node was killed, a step never ended, and kept starting workers.
- **Cause:** a loop that had run in parallel was always replayed so. If only the replay met something that needs a serial run, it asked for one, and was tried in parallel again at once.
- **Fix:** that kernel's replays are serial from then on. One that needs the program itself fails the step.
- **Tests:** in `engine/`: `replay_that_must_be_serial_never_ends` and `replay_that_ships_mktime_never_ends`.
- **Cost:** none. As in any replay, only the writes to arrays count.
