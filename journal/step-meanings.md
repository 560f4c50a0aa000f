# Serial loops, inner steps and lapsed names

Three small programs gave wrong numbers with no error. A transfer in an inner step that threw left 70 of 100 in
one account and nothing in the other. A reduction along time that took differences in place read its own
differences. A job that removed and created its array, and ran its named steps again, left zeros. Two of our own
tests had the second fault's values as their expected ones.

## Serial launches

Bodies that keep state outside the arrays need one fallback that is always right. The choices in it:

| question | options | chosen |
|---|---|---|
| how a read waits | suspend the fiber and start no other; block the thread | block it. A suspended stack is moved and its thread-locals are swapped, and those are among the faults to avoid |
| where the retry lives | in each entry point; in the crew | the crew. A replay may be the first run to meet the condition, and it passes through no entry point |
| the first try's traces | undo them; replace the workers | replace them. It happens once for each kernel, and needs no list of what a body can change |

## A reduction along axes whose body writes

The fast ways call the body many times in one iteration, so they shared one set of own writes.

- Ending an iteration after each call would stay parallel. But abandoning, in-place writes and the cursor all take
  the running iteration's index to be the loop's, and a replayed line would repeat its increments.
- Running the body twice, once for its writes and once for its values, is wrong for a body with state.
- A serial loop over the domain is right by construction, and serial bodies need it anyway. We chose it. It folds
  the same chunks of 32, so a user's operator gives the same bits.

`Context::written` could not say whether a body writes: `on` sets it in order to count reads. Trusting it would have
made every such reduction with an `on` serial.

## Inner steps

A savepoint is a count of the step's operations, and rolling back is the usual replay. The buffered element writes
are the difficulty. Passing them on at each inner step costs a round trip for each. Copying them is quadratic. An
undo log must survive a flush that mixes both steps' writes. So up to 256 are copied, and more are passed on first.
Reads are never rolled back, since the outer closure can act on what the inner one saw.

## Names

The catalog knows which arrays exist, but asking it and then committing would race with a removal. Every data group
already keeps the set of dropped arrays, so the group that records a name decides in the same log entry. That
needed the written arrays in the entry and in the state: format 3, which only adds lists at the end of each, so
format 2 is read by supplying empty ones.

Settling a reused name would report the first run's outcome for the second. Changing `settle` would break its
promise, so an unknown outcome under a reused name carries the transaction's own ID.
