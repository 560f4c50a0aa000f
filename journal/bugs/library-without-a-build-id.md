# A job ran a rebuild of its library on some nodes

- **Found by:** an independent test of calls.
- **Showed:** `engine/rebuilt_library_mixes_two_models`.
- **Cause:** a library with no build ID was known only by its name and headers.
- **Fix:** such a library is known by a hash of its code and constants, so the loop fails.
- **Tests:** the case.
- **Cost:** that hash is taken at each launch, which was not timed. A debugger's breakpoint in such a library makes it another build.
