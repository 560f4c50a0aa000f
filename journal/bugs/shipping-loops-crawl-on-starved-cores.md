# A loop that ships calls can crawl on starved cores

This is open.

- **Showed:** in the promises' check, on four cores with 1 to 15% idle, a loop of shipped calls with 560 bytes each took 26 s, and once 59 s, with no fault. Nothing was wrong or lost.
- **Found by:** a tester (model) of the core.
- **Cause:** not confirmed. `placement::Links` times a link only on exchanges of 64 KiB or more, and the first timing alone sets its rate. One that mostly waited for a core gave
  4 MB/s. The model then keeps batches under 64 KiB, so the link is never timed again.
- **Fix:** none has been tried. A floor on the bytes under way would let the link be timed again.
- **Tests:** none. A small copy of the loop took under 0.3 s, even beside busy processes.
