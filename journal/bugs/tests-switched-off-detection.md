# Three tests of the engine were eased

- **Found by:** reviews of the tests' history.
- **Showed:** `StandIns` and `Shortcuts` switched off the detection of silent nodes through a hook. `Streams` had mostly streams of one loop, once only deferred steps put loops off.
- **Fix:** the hook is deleted, and each test runs once.
  - `Shortcuts` zeroes its counters in a step's first loop, which writes on every node. A false alarm therefore replays that too.
  - `StandIns` first does 3 s of work. A step waits for a node that it can't spare for about as long as it has worked.
  - `Streams` runs each scenario in a deferred step too, and the test that kills a node has long streams again.
- **Cost:** 3 s for each test of stand-ins.
