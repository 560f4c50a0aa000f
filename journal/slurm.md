# The Slurm script, under a real Slurm

The first script had run only against stand-ins for `srun`. It lacked `--no-kill`, asked for no memory, gave every node the first
host's processors, and cleaned up with an `srun` that a cancelled job can't start. `tests/slurm/run` now runs it under Debian's 22.05,
with four `slurmd` of unequal sizes, each in its own process namespace so that a host can lose everything at once.

- **Cleaning up.** A trap in each host's step is not enough: `srun` answers SIGTERM by killing its task outright, as the job's output
  showed. `--task-epilog` is run by Slurm itself after that. The epilog is written on the host's own disk, since the shared
  folder is being deleted at that moment.
- **`--no-kill` has a price that we had not expected.** When the host with the batch script was lost, the job had still not ended a minute later,
  and would have held its hosts until its time limit. At first three hosts asked `squeue` every 10 s, which its manual warns against. That host now rewrites a file
  every 5 s. Two others read it, and ask Slurm only while it stays the same. Silence alone cancels nothing, as the shared folder may only be slow.
- **An epilog has 5 s.** It deleted the data and then the keys, so a large store would have left the keys. They now go first, and a task that is told to end
  deletes its data itself. A cancelled job still has only the epilog, so that renames the folder first, and the next job on the host finishes the deletion.
- **One step for all hosts.** A step for each took four ports of `SrunPortRange` a host. With `--no-kill`, `--kill-on-bad-exit=0` and `--wait=0`, one step outlives a host,
  and with `--whole` each task still reads its own `SLURM_CPUS_ON_NODE`.

The test is not in the suite. It takes about a minute and needs root, and installing Slurm enables its daemons on a developer's machine.
It marks a crashed host as down at once, where Slurm would take `SlurmdTimeout`. It has not run with cgroups, or on separate machines.
