# A replay failed over a large global whose file had changed

**Showed** as "the initialiser of a large global gives other values in a worker", after a worker was replaced in mid-step (`loops/replay_finds_another_table`).

**Found by** a tester (model) of the core.

**Cause.** A step keeps its loops' globals without the tables that workers make for themselves. Only the current loop could be sent more.

**Fix.** The caller has each table as its initialisers left it, and puts those in front of the kept changes (`globals/more_tables.hpp`).

**Tests.** The case.

**Cost.** None. Over 16 MiB of such tables still fail, as they do outside a step.
