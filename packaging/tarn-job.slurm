#!/usr/bin/env bash
#SBATCH --nodes=1
#SBATCH --requeue
#SBATCH --open-mode=append
#
# Runs a command on a standing Tarn cluster, and runs it again if it fails or its host is lost:
#
#   TARN_CLUSTER=... TARN_CLASS=reserved sbatch tarn-job.slurm nightly --lat 4096 --lon 5120 --daily 21:00
#
# The command must carry on by itself from what an earlier try saved, as named steps let it.
# TARN_JOB_TRIES is how often it is tried in all. Exit code 2 means bad usage, and is final.
set -uo pipefail
(($#)) || { echo "usage: sbatch tarn-job.slurm COMMAND [ARGUMENT...]" >&2 && exit 2; }
[[ ${TARN_CLUSTER:-} ]] || { echo "TARN_CLUSTER must name the cluster's cluster.toml" >&2 && exit 2; }
tries=${TARN_JOB_TRIES:-10}
[[ $tries =~ ^[1-9][0-9]*$ ]] || { echo "TARN_JOB_TRIES must be a number from 1" >&2 && exit 2; }

"$@"
code=$?
try=$((${SLURM_RESTART_COUNT:-0} + 1))
if ((code != 0 && code != 2 && try < tries)); then
  echo "Try $try of $tries ended with code $code. The job goes back into the queue." >&2
  scontrol requeue "$SLURM_JOB_ID"
fi
exit "$code"
