# `mktime` on a body's thread, or within `strftime`, left `main` no guess

- **Found by:** a review. An independent model tester reproduced it.
- **Showed:** after the loop, `main` read the hour that comes twice an hour away from what it read after a plain loop.
- **Cause:** [the program repeats a loop's last call](loop-left-mktime-no-guess.md), but only a body's own thread reported its calls. The C library's own call for `%s` was not seen either.
- **Fix:** in a zone with summer time, a call on another thread has the loop run in the program. Every form of `strftime` with `%s` counts as a call.
- **Not chosen:** to report such calls through the body's thread. A pool's thread doesn't know which iteration it works for.
- **Cost:** those loops are serial, also if the thread is OpenMP's.
- **Test:** `bodies/mktime_in_a_bodys_thread_is_lost`.
