# A suspended call lost its arguments

- **Found by:** an independent test of the loop engine.
- **Showed:** a right loop whose `on` took over 1 KiB failed with "the body wrote to a capture or an argument through a cast".
- **Cause:** such a call ran from its thread's one buffer, in which other calls were packed while it was suspended. By reading, a declined call likewise ran from a request that was freed meanwhile.
- **Fix:** both run from copies of their own. A result is unpacked before anything else can run.
- **Test:** `engine/on_with_large_argument_fails`. The declined call has no test of its own.
- **Cost:** one more copy of such arguments.
