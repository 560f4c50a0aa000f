"""Users' keys are listed as revoked if the nodes' key was replaced before this release's first start, here by an adoption."""

# Open bug: expected to fail.

from _release import adopted
from rig import TARN, must, verdict

cluster = adopted("9ccf3457-nodes")
listed = must(TARN, "user", "list", env=cluster.env).splitlines()
(bob,) = (line for line in listed if line.startswith("bob"))
verdict("revoked" in bob, bob)
