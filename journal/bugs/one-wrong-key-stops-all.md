# One node with a wrong key failed programs

**Showed as** `operate/one_wrong_key_stops_all`.

**Cause.** Every refusal in a handshake was `kDenied`, which is final, also from a node that proved nothing.

**Fix.** A node that refuses a revoked key now proves the cluster's key as it does so, and only that refusal is final. Any other counts as a node that is down, once some node
has let this end in. Until then it is still `kDenied`, so that a client with the wrong files is told at once.

**Test.** `Strangers.ANodeWithAnotherKeyIsDownToWhoeverKnowsBetter`, in place of the case, which depended on timing. **Cost.** If all nodes change version or cluster under a running program, its call fails at its deadline and not at once.
