# Sending installed packages' options was built, and lost

**Problem.** A node imports an installed package afresh. [The witness](world-and-witness.md) noticed a missing option only if the few chunks that it samples depend on it,
so a limit that matters on one day of nine gave a wrong array (`tasks/option_in_a_rare_branch_is_missed`).

**Decision.** They don't travel. What follows was built (0e19ca6b) and removed within the hour. An independent model tester got new silent wrong answers from it: a cache's marker
travelled without its cache, and a module derived its constants from an option that it had never seen in the program. It also sent an unused package's secret to the nodes, and
made small graphs beside many imports two to three times slower. Bytecode can't tell an option from state, and a wrong guess is worse than the witness's error.

**The design that lost.** A graph that isn't plain carries the numbers and texts in installed modules' globals, and in the small dicts, classes and objects that those hold. After an import the node
compares them with its own. It takes one that differs only if the package's bytecode shows it to be an option: its default is a literal, and no function of the package sets it
other than as its caller asks. The witness still samples the result.

**Options that lost,** on paper:

| option | why not |
|---|---|
| to witness every chunk once anything differs | one irrelevant option would run a whole job again, in one process |
| to refuse once anything differs | SymPy's counters and Pillow's `_initialized` differ after any use |
| to copy all that differs | the flag that says that a C library has been started would come without the start |
| to run each bundle with and without the differences | twice the time for every package that has a counter |

After ordinary use of SymPy, matplotlib, mpmath, netCDF4, zarr, numbagg and Pillow, five names differed, and none was taken for an option.

**Cost.** The program lists 870 modules in about 60 ms, and sends 290 KB. A node reads a package's code once if anything in it differs, which took 0.2 s for SymPy.

**What it missed.** Only the witness saw an option that has a computed default, is a list or an object, is a private attribute, lives in C or in Python's own library, or whose setter also keeps other state.
