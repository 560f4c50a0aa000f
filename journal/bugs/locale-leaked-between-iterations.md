# One iteration's `uselocale` reached others

**Showed** as 1,292 of 5,000 iterations with another's locale.

**Found by** a tester (model) of the clients.

**Cause.** The thread's locale stayed in force while an iteration was suspended.

**Fix.** It is put aside and restored with the exception flags. An iteration that ends with it fails the loop, as one that calls
`setlocale` does.

**Tests.** `bodies/locale_of_an_iteration`.

**Cost.** Two calls for each entry into the runtime, in a serial loop or an iteration that has changed such state.
