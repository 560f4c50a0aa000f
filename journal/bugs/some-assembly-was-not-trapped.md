# Some assembly was not trapped

- **Found by:** a review. An independent model tester reproduced it.
- **Showed:** a routine with no directives for unwinding gave its worker's process ID, and `fnstsw` its worker's flags.
- **Cause:** [instructions were found](assembly-is-not-seen.md) only by reading a function from the start that its table gives. The x87's were not looked for. And a trap that the runtime reached was removed for good.
- **Fix:** code without tables is followed from its symbols and from the calls that lead to it. The x87's reads are trapped, but for those that follow `fxam` or `fprem`, as compilers write them.
  A trap stays, and the runtime goes round it through a copy of the instruction.
- **Not chosen:** to read such code straight through. Assembly keeps tables among its code, and a trap in one would make a right body wrong. The test has such a table.
- **What stays:** a routine with no tables and no function's symbol that only a pointer leads to, since nothing tells it from data (`bodies/nameless_assembly_sees_its_worker`, expected to fail).
  A filter of system calls by their address would see those, though not reads of flags. It was not tried. Other processors than x86-64 have no traps.
- **Cost:** more functions are decoded as a worker starts. The runtime takes a signal each time that it runs such an instruction of the program's.
- **Tests:** `bodies/assembly_routine_sees_its_worker`, `bodies/assembly_is_trapped_wherever_it_lies`.
