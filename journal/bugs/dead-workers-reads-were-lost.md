# A step that went on from a loop whose workers kept ending was not serializable

- **Showed:** as write skew, with no fault. A body called `_exit` if `x` was 0, the closure caught the error and set a flag, and another step set `x` if the flag was 0. Both were saved. So were they if the body was refused, as for reading the standard input or leaving a file open.
- **Found by:** a tester (model) of the core.
- **Cause:** only a loop that replies reports its reads.
- **Fix:** a loop that fails for its workers' ends, a refusal, a limit or a full spill file counts as having read every block of the open arrays, since all of them can depend on the data.
- **Tests:** `loops/dead_workers_reads_are_lost` and `loops/refused_loops_reads_are_lost`.
- **Cost:** a step that goes on from such an error conflicts with any write to an array that its program has open.
