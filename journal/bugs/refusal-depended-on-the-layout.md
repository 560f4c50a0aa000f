# The layout decided whether a loop was refused or made serial

- **Found by:** an independent test of loop bodies.
- **Showed:** a body called `rand` for an early element and counted a late one in a global. It failed with some blocks, and ran serially with others.
- **Cause:** a write of a static in any iteration made the loop serial, but a worker that had met the refusal skipped the later ones.
- **Fix:** the earlier iteration decides. If the first serial run needs the program, the iterations up to there run in parallel once more. If they fail, so does the loop, and it is no longer serial.
- **Not chosen:** to make every refusal a serial loop, which would make programs slow where they now get a clear error.
- **What stays:** a stencil or a reduction along axes is not tried so. Nor is a refusal that comes after an iteration which needs the program but is allowed in parallel, such as one that reads a file.
- **Test:** `engine/refusal_depends_on_the_layout`.
- **Cost:** one more launch, once, for a loop that ends up in the program.
