# A function for `lanes` saw another size in `main`

**Showed** as a `sizeof` of 4 in `main` and of 256 in a body (`bodies/lanes_size_by_place`).

**Cause.** `main` passed plain numbers, and a body passed four vectors of the processor's width.

**Fix.** A pack has 256 bytes at every width, and `main` passes packs too.

**Cost.** A call in `main` works out a whole pack for its one result. Narrower processors have 8 or 16 vectors in a pack, from 4.
