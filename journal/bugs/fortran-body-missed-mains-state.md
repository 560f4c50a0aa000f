# A Fortran body found no arguments, and took `main`'s open file for closed

- **Found by:** an independent model tester.
- **Showed:** with `-fdefault-integer-8`, `get_command_argument` gave nothing. `inquire(file=..., opened=...)` said no, and `ftell` gave -1. The loop went on with no error.
- **Cause:** libgfortran has an entry point for each kind and form of a procedure, and we had listed some by hand. Only statements with a unit's number were checked.
- **Fix:** the entry points are now found among the program's imports, by the procedure's name. We went through all that libgfortran exports. Those that take a unit fail on one of `main`'s,
  those of the generator's seed fail as `random_number` does, and `ierrno`, `gerror`, `perror` and `umask` run in the program. So does an inquiry by file for more than `exist`, if `main` has any unit open.
- **Not chosen:** to send the names of `main`'s files. libgfortran compares devices and inodes, which differ between machines, and a link gives a file any name.
- **Cost:** such an inquiry is serial even if it is about another file.
- **Tests:** `bodies/fortran_with_long_integers_sees_no_arguments`, `bodies/fortran_finds_mains_open_file_closed`.
