# The Slurm script, under a real Slurm

The first script had run only against stand-ins for `srun`. It lacked `--no-kill`, asked for no memory, gave every node the first
host's processors, and cleaned up with an `srun` that a cancelled job can't start. `tests/slurm/run` now runs it under Debian's 22.05,
with four `slurmd` of unequal sizes, each in its own process namespace so that a host can lose everything at once.

- **Cleaning up.** A trap in each host's step is not enough: `srun` answers SIGTERM by killing its task outright, as the job's output
  showed. `--task-epilog` is run by Slurm itself after that. The epilog is written on the host's own disk, since the shared
  folder is being deleted at that moment.
- **`--no-kill` has a price that we had not expected.** When the host with the batch script was lost, the job had still not ended a minute later,
  and would have held its hosts until its time limit. Three hosts now ask every 10 s whether that host is still in the job, and cancel it if not.
- **One step for each host,** with `--whole`, so that each reads its own `SLURM_CPUS_ON_NODE` and fails alone.

The test is not in the suite. It takes about a minute and needs root, and installing Slurm enables its daemons on a developer's machine.
It marks a crashed host as down at once, where Slurm would take `SlurmdTimeout`. It has not run with cgroups, or on separate machines.
