# A file that a shipped call left in `$TMPDIR` was lost

**Showed** as a later loop that found no file (`bodies/shipped_call_leaves_a_file`). **Found by** a tester (model) of the clients.

**Cause.** A thread looked for such files only as it rested, and it serves calls after that.

**Fix.** It also looks before it answers the last batch of calls that it has. If it finds one, that is its answer. At first it sent the results too, and the
loop could end before the request to be serial was heard.

**Tests.** The case. **Cost.** One uncontended lock for such a batch.
