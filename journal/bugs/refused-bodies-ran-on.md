# A refused body ran on with a made-up value

**Showed** as loops that never ended (`bodies/refusal_comes_too_late`, `bodies/stencil_search_hangs`), and as an offset of `INT64_MIN` that
was not refused (`bodies/stencil_offset_overflows`).

**Found by** the review of 0.2.0.

**Cause.** A refusal was heeded only when its iteration or tile ended.

**Fix.** A refused call ends its fiber as a crash does, and an offset beyond 64 throws.

**Tests.** Those cases, and `bodies/fortran_unit_is_locked`.

**Cost.** A stencil with computed offsets has a branch for each. An offset between the radius and 64 is still refused only after its tile.
