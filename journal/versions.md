# Versions that nobody has to remember

Main called itself 0.1.0 through a hundred changes to its headers. A program built with 9c78e1f passed the check and crashed.

| option | why not, or why |
|---|---|
| a number in a header, with a test that fails when the sources change | everybody who touches a header edits one line, and the test gets silenced by habit |
| the commit's hash | no two builds mix, so even a one-line fix stops the whole cluster. It misses uncommitted edits |
| a signature of each message's type, worked out by the compiler | exact about bytes, but needs one large file that includes every protocol, and is blind to inlined code and to meanings |
| **hashes of the files that can matter** | chosen. It refuses more than it must, and never less unless a meaning changes with no word in a header |

The script finds its files by their contents, so a new message can't be left off a list. It runs in every build, which took 0.03 s,
and a changed hash compiles only a generated file of four lines. Comments count, on purpose: they are where a message's meaning is written.

The check first caught a mistake of our own, within minutes: a test had copied the programs, and they loaded a library that had been rebuilt since.

Programs built with 9c78e1f and a653020 were run against the new library and against new nodes. Each stopped with a message that names both versions.
