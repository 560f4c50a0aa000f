# A loop that was settled as saved had lost its statics

**Showed** as a written array beside an unchanged global, once `settle` had said yes (`loops/statics_of_a_settled_loop`). **Found by** reading the code (model).

**Cause.** An `OutcomeUnknown` threw the try away, as any other error does. A program that follows the manual then does not run the loop again.

**Fix.** The changes are kept under the call's ID, and `settle` makes them. If the program has changed the same variables meanwhile, or
`TARN_DEBUG` has taken them back, it throws and says that the loop was saved.

**Tests.** The case.

**Cost.** The changes of a loop that is never settled stay in memory.
