# One user's workers could take a node's disk, inodes or places

**Found by** the review of 0.2.0, and by a tester (model) of the fix for bodies that stop nodes.

| showed as, and test | cause | fix |
|---|---|---|
| `operate/slow_writer_fills_disk` | growth was measured from one check to the next | it is measured from when the disk became nearly full |
| `operate/small_files_use_up_inodes` | only bytes were counted | a worker is killed once it has more files than the disk has inodes left |
| `operate/one_user_takes_every_worker` | a node's 256 places were one pool | the last quarter is for users who hold no more than is left (`base/fair_share.hpp`) |

**Cost.** On a shared cluster one user can run 192 programs with loops at once, where it was 256.

**Tried.** These were reasoned about. A fixed share for each of 200 users would be one place. Ending idle workers would make a job array's
tasks restart each other's for ever. A fixed floor of free inodes is crossed between two checks.
