# A body's assignment to `program_invocation_name` was lost

- **Found by:** the list of known bugs.
- **Showed:** only one worker's later iterations saw the new name, and `main` didn't. The short name and `error_print_progname` were alike.
- **Cause:** these are the C library's variables, whose writes are not watched.
- **Fix:** a worker compares the three pointers whenever a body stops, and a change sends the loop to the program.
- **Test:** `engine/bodys_name_for_the_program_is_lost`.
- **Cost:** a hash of 24 bytes at each stop.
