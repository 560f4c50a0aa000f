# A write to a capture or an argument gave numbers that depended on the layout

**Showed** in `bodies/const_cast_capture`.

**Found by** the review of 0.2.0.

**Cause.** A worker's threads shared one copy of the arguments, and most versions of a body made a copy of its captures for each row.

**Fix.** A launch unpacks both into memory that is then read-only, and rows no longer copy them, so the write faults and is named. A
cast that only reads still works. A stencil keeps its copy, which it needs to be vectorised, and compares it after each sweep. So does
a shipped call with its arguments.

**Tests.** The case, and `bodies/writes_through_casts`.

**Cost.** Four system calls for each launch on each worker. Without the copies, six small loops over 2,048² doubles took the same time
within the noise of a busy machine, but for a five-point sum that went from 19–25 ms to 9–10.

**Tried.** To compare a row's copy at its end would miss rows that are abandoned, and work space that is put back as it was.

**With clang,** the copy of a stencil or a shipped call was at first not compared, for lack of `__builtin_clear_padding`. A tester (model) of the
manual found that. The copy now gets its original's padding too, by `memcpy`, and every byte is compared. The tests are
`bodies/stencil_cast_with_clang` and `bodies/casts_and_padding_with_clang`.
