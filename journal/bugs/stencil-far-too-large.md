# Workers were killed while they planned a stencil that was far too large

**Showed** as `stress/stencil_far_too_large`: a stencil over 72 TB failed with "its workers keep ending".

**Cause.** A worker listed every block, tile and halo before any limit was checked.

**Fix.** It first counts its blocks, and gives the refusal that their records would have met in the end.

**Test.** The case. **Cost.** None.
