# A precompiled `tarn.hpp`

**Problem.** Every program parsed the same headers again, and the tests compile hundreds of programs.

| choice | why |
|---|---|
| `tarn c++` makes it on first use, and it is not installed | g++ takes one only from the very same compiler, with like flags |
| it is named by a hash of the command and of the headers' text, with the built-in macros | no date or version number has to be trusted. That costs a run of the preprocessor |
| one process makes it beside its own compilation, and others do without | nobody waits for a lock. It appears by a rename, once it is synced |
| it is forced in with `-include`, whether or not one is kept yet | g++ takes one only before all else, and programs begin with `<cstdio>`. The order of headers is then the same in every build |
| it is kept in a private folder under `$TMPDIR` | a home folder is often on a slow shared disk, with a quota |
| `-O0` does without | there the README's program had 16 bytes less of constants with it, and so was not the same executable |

**Gain.** On a busy AMD EPYC with g++ 12.2, the README's program took 1.1 to 1.8 s, and 1.9 to 2.5 s with 0.3.0, in six runs each that took turns.
The medians were 1.3 and 2.2 s. The first compilation, which waits for the header to be made, took 3.1 s. A header takes 81 MB.

**What went wrong.** The first version never made one for a command that links, since it did not know `-pie`.
`operate/precompiled_header` caught that. It also damages the header, to see that g++ reads it.
