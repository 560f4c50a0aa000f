# A serial body's pointer to its argument dangled

- **Found by:** an independent test of files and loops.
- **Showed:** after `best = &stations[k]`, `main` read freed memory, with no error.
- **Cause:** a loop in the program ran on a copy of its arguments. A worker took a lone `on`'s freed copy for the body's own memory.
- **Fix:** in the program, a body is given its caller's own arguments. The loop fails if one of those has then changed. An `on` that leaves a pointer to a freed block or to its stack runs there.
- **Refused now:** a body in the program that writes a global which is also its argument, as it would see other values than on a worker (`engine/argument_is_an_alias_only_in_the_program`). Its error says to pass a copy.
- **Tried:** to spare that body, by lending only local variables, and any argument once a worker had seen a pointer kept. The guess missed if no worker could finish the loop (`engine/pointer_to_a_global_argument_dangles`).
- **Why no choice is right:** a body that keeps the pointer needs its argument at the global's address. One that writes the global needs it elsewhere, with the old value. The address is given before the body runs,
  and a body that reads a pipe to decide which it does can't be tried first, or run again.
- **Not chosen:** a refusal, which would catch a body that uses the pointer only within an iteration. Keeping the copy would leave `best - stations.data()` wrong.
- **Tests:** `engine/serial_body_keeps_a_pointer_to_its_argument`, with six forms of loop.
- **Cost:** the general version of a body with arguments tests a thread-local pointer in each iteration.
