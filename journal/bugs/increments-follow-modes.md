# A loop's increments were not exact in other rounding modes

**Showed** as `loops/increments_follow_rounding_mode`: rounding upward, 1 + 1e-40 - 1 gave 2.5e-32. With flush-to-zero a normal sum gave 0.
A step's own increments, for their part, ignored the mode.

**Cause.** Error-free addition needs rounding to nearest and subnormals, and ran on the body's thread in the body's modes. A step's
increments were added later, by `ExactSum`.

**Fix.** All arithmetic on terms is in `workspace/terms.cpp`, which sets the default modes for its duration. In other modes, a step's own
increment is a read and an assignment.

**Tests.** The case, `workspace.Terms`, and the scenario `Steps.RoundTheirOwnIncrementsAsTheCallerAsks`.

**Cost.** Each merged term reads the control registers. In other modes, a step's plain `+=` can conflict like a read.
