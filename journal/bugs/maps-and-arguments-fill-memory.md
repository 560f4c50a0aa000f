# Waiting iterations' mappings and arguments were not counted

**Showed** as workers that were killed for their memory (`stress/waiting_iterations_map`, `stress/waiting_calls_arguments`).

**Found by** reading the code.

**Cause.** The bound on suspended iterations counted only their stacks, writes and heap blocks.

**Fix.** It also counts what a body maps, and the copy of a shipped call's arguments.

**Tests.** Both cases.

**Cost.** Beyond the bound, such calls are made in place.
