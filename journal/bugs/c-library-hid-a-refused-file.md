# The C library hid that a worker was denied a file

- **Found by:** an independent test of the operator's tools.
- **Showed:** on a shared cluster, a body's `dlopen` of an optional plugin gave null, and the loop saved the default. `ftw`, `wordexp` and `getpwuid` found nothing too.
- **Cause:** the library opens those files itself, past the check of paths.
- **Fix:** a loop runs in the program if its `dlopen` fails, or if it walks a tree, expands words, or looks up a user or group.
- **Not chosen:** to interpose `dlopen` for the system's libraries too. It searches by its caller's address, so `main` could find other libraries.
- **Test:** `engine/refused_dlopen_changes_the_answer`.
- **Cost:** such loops are serial, and a deferred step refuses them.
