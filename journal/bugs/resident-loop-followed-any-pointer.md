# A resident loop followed a pointer that workers can't

- **Found by:** an independent model tester.
- **Showed:** a body that read `main`'s stack through a global pointer saved its step if that had moved into the program, and failed if not.
- **Cause:** the proof of purity allows any load. In the program every pointer works.
- **Fix:** the plugin names the globals from which a body follows pointers, and how many in a row. Before each loop the runtime follows them that far, and leaves the loop to the workers
  if one leads outside the program's modules and tracked heap, or to more than a launch carries. The proof is unchanged, so replays are compared as before.
- **Not chosen:** to call such bodies impure, which takes residency from all that read a global vector. Or to check each load, which slows the loop and can't be done for a stencil, whose code is the workers' own.
- **Cost:** a look at those pointers for each loop. [That was too slow for large tables](global-table-slowed-small-loops.md).
- **What stays,** by reading: a pointer that the body first copies into a local array is not traced, and globals that it doesn't use may crowd its table out of a launch's 64 MiB. The resident loop is right in both.
- **Tests:** `bodies/pointer_to_the_stack_fails_only_on_workers`, `bodies/followed_pointers_decide_where_a_loop_runs`.
