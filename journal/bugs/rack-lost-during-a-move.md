# The loss of a rack stopped a group that was moving within it

**Showed** as `recovery/rack_lost_during_a_move`.

**Found by** an independent test of growth.

**Cause.** The group had four voters for a while, and two were in the rack.

**Fix.** A move within a rack is a swap, as one within a machine was. All pairs of coming and going voters are considered, and not only the first to
come.

**Tests.** That case.

**Cost.** None.
