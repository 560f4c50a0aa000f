# A new link to a library ended its workers

- **Found by:** an independent model tester.
- **Showed:** while somebody made a hard link to a library each second, a loop failed, saying that the library had changed.
- **Cause:** a worker [took any new change time for new contents](code-could-be-read-again-unchecked.md). A link, `chmod` and `chgrp` set it too.
- **Fix:** if only that time differs, the worker compares a hash of the library's mapped contents with one from its start.
- **Not chosen:** to trust the time of modification, which `cp -p` and `rsync --inplace` put back. Or to hash at every start, which every short program would pay for.
- **Cost:** a worker takes the hashes only if one of its libraries was touched in the last hour. So the first touch still replaces the workers once, and their successors are ready for more.
- **Test:** `bodies/new_link_to_a_library_fails_the_loop`.
