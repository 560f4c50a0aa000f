# A short loop waited a whole turn at memory

- **Found by:** an independent model tester.
- **Showed:** beside about seven long programs, a loop of 0.2 s waited 14 to 93 s.
- **Cause:** in a crowd it takes half a second, and so is heavy. It then joined the back of the queue for memory.
- **Fix:** a program queues only once it has been heavy for a tenth of a turn. Rest earns that back at a third of the rate, so short pauses don't get round the queue. Allowances still add up to `--memory`.
- **Test:** `bugs.users.short_loop_waits_no_turn_at_memory`.
- **Cost:** programs that start together share the memory for that long, and may spill. A loop that outlasts it still waits.

The case first had ten long programs, which so nearly fit that in 5 of 28 runs fewer than two of them waited, and it never reached its check. It has fourteen now, and the same check.
That was right in 16 runs side by side, and showed the bug in both runs of 0.6.0.
