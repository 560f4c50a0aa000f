# A serial body's pointer to its argument dangled

- **Found by:** an independent test of files and loops.
- **Showed:** after `best = &stations[k]`, `main` read freed memory, with no error.
- **Cause:** a loop in the program ran on a copy of its arguments. A worker took a lone `on`'s freed copy for the body's own memory.
- **Fix:** in the program, a body is given its caller's own arguments. An `on` that leaves a pointer to a freed block or to its stack runs there.
- **Not chosen:** a refusal, which would catch a body that uses the pointer only within an iteration. Keeping the copy would leave `best - stations.data()` wrong.
- **Tests:** `engine/serial_body_keeps_a_pointer_to_its_argument`, with six forms of loop.
- **Cost:** the general version of a body with arguments tests a thread-local pointer in each iteration.
