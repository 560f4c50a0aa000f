# `OutcomeUnknown` said "Nothing was written"

**Showed** when syncs failed on most nodes: the message quoted the last refusal whole.

**Cause.** A refusal speaks for one copy of a request, and an earlier copy may have been applied.

**Fix.** `store::outcome_unknown`, which makes every such message, leaves out what the refusal says about the data.

**Test.** `store.OutcomeUnknown.NeverSaysThatNothingWasWritten`. **Cost.** None.
