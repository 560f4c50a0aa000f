# Asio's memory was allocated one way and freed another

- **Showed:** AddressSanitizer reported that memory from `new` was given to `free`.
- **Found by:** the tests under AddressSanitizer.
- **Cause:** Asio picks its allocator by a macro of the standard library's. `net/lookup.hpp` included Asio before any standard header, so its
  translation unit picked another than the rest, and the two shared a cache of blocks.
- **Fix:** the header includes `<version>` first (af7be84).
- **Tests:** those under AddressSanitizer that look a name up, such as `net.Ways/CallsTest.HostsMayBeNames`.
- **Cost:** none. Nothing but that test stops another file from making the same mistake.
- **Tried:** nothing else is recorded.
