# A step with a scratch vector killed its workers

- **Found by:** an independent test of loop bodies.
- **Showed:** a step of a loop with a global scratch vector and one with a static constant vector always failed with "its workers keep ending".
- **Cause:** in a serial launch, whatever the program's code allocated went to the arena. The runtime calls the program's copies of templates, so some of its own blocks went there too, and outlasted the
  launch. A worker exits if the caller sends it a block at such an address, and each new one replayed the first loop.
- **Fix:** only what is allocated while a body's own code runs goes to the arena.
- **Test:** `engine/step_with_scratch_vector_kills_its_workers`.
- **Cost:** a loop whose OpenMP threads or operator leave memory in a global runs in the program.
