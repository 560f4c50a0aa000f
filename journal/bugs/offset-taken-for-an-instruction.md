# An offset was taken for the instruction that reads the exception flags

**Showed** once, in `Flags.ThatAParallelLoopMayHaveRaisedCannotBeTested` under AddressSanitizer. The program printed a flag, where other builds of it were refused.

**Found by** CI.

**Cause.** The [search for `stmxcsr`](flags-read-without-a-call.md), and that for `ldmxcsr`, matched three bytes anywhere in the code. An offset of a megabyte or more can hold them, and offsets
change with any string in the program, such as the build's path. Of 500 shifts of that program's data, 11 gave a match. The failing build itself was not kept.
A match could also give a program a flag that a body had cleared, or make it look at the modes after every iteration.

**Fix.** At a match, the function is found in the tables for unwinding, and read from its start. The match counts only if it is an instruction's opcode.
The lengths agreed with `objdump` on all 1.9 million instructions of glibc, libstdc++, libgfortran, Highway and three builds of that program.

**Tests.** That program now holds such an offset in every build. `X86Code` checks the forms.

**Left.** A match still counts in code without those tables, or after an instruction of an unknown form, as to miss a true one would be worse.

**Not chosen.** A disassembler's library would be loaded into every program and worker, only to tell lengths.
