# A stencil made other unsigned integers with AVX-512

**Showed** as 15 from `static_cast<std::uint64_t>(-7.0) & 15` in a stencil, and 9 in `main` (`bodies/negative_number_made_unsigned`).
C++ leaves it undefined, but the answer followed the processor.

**Cause.** Only AVX-512 has instructions that convert to unsigned integers, and they give all ones out of range. Other versions go through a signed one.

**Fix.** A kernel with such an instruction hands over to its AVX2 version, as one with a fused multiplication does.

**Cost.** Such a body has vectors of 32 bytes.
