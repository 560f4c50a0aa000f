# A refusal made ThreadSanitizer fail its own checks

**Showed** only in a build of Tarn with that sanitizer, in tests whose bodies are refused. **Found by** CI.

**Cause.** A refusal ends its fiber by a jump from a signal handler. If that leaves a call which the sanitizer intercepts, such as
`pthread_join`, the sanitizer's record of the thread is left in mid-call.

**Fix.** In that build `refuse_from_body` notes the refusal and returns, and the loop fails when the iteration ends. This is a way round the
sanitizer, and no other build is changed. A refused body that would never end hangs there.

**Tests.** The refusals of `Ambient`, under that sanitizer. `ARefusalOnABodysThreadFailsItsLoop` was skipped while refusals jumped, and runs again.

**Cost.** The sanitizer doesn't check the jump. **Tried.** Nothing else.
