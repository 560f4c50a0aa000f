# Neighbouring iterations' writes piled up in the outbox

**Showed** as `stress/neighbouring_iterations_writes`: 2,000 neighbours that each wrote 20,000 floats had their worker killed.

**Cause.** The outbox was looked at only between pieces of up to 2,048 iterations, and not at all while iterations were resumed.

**Fix.** It is looked at whenever writes are added. The thread also waits while twice its credit is on the way, or the same bytes would
pile up as parcels. That can't deadlock, since parcels are taken in without the threads that run bodies.

**Test.** The case. **Cost.** A thread that waits so serves no shipped calls meanwhile.
