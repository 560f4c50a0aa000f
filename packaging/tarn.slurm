#!/usr/bin/env bash
#SBATCH --nodes=3
#SBATCH --exclusive
#
# Runs a command on a Tarn cluster that lasts as long as the job:
#
#   sbatch --nodes=8 tarn.slurm ./program ARGUMENTS
#
# It needs `tarn` in PATH, and to be submitted from a folder that all the hosts see. The arrays are
# deleted at the end, so export what you want to keep.
set -euo pipefail
(($#)) || { echo "usage: sbatch [--nodes=N] tarn.slurm COMMAND [ARGUMENT...]" >&2 && exit 2; }

setup=$PWD/tarn-job-$SLURM_JOB_ID
data=${TARN_SCRATCH:-/tmp}/tarn-data-$SLURM_JOB_ID # On each host's own disk.
export TARN_CLUSTER=$setup/cluster.toml
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
steps=()

finish() {
  kill "${steps[@]}" 2>/dev/null || true
  wait
  srun --overlap --ntasks-per-node=1 rm -rf "$data"
  rm -rf "$setup"
}

tarn init --dir "$setup" --port "${TARN_PORT:-7400}" --threads "$SLURM_CPUS_ON_NODE" \
  --memory "${TARN_MEMORY:-4G}" "${hosts[@]}" >/dev/null
trap finish EXIT
for id in "${!hosts[@]}"; do
  srun --overlap --nodes=1 --ntasks=1 --cpus-per-task="$SLURM_CPUS_ON_NODE" --nodelist="${hosts[id]}" \
    tarn node --id "$id" --dir "$data/node-$id" --one-user &
  steps+=($!)
done

until [[ $(tarn status --json 2>/dev/null) == *'"serving": true'* ]]; do
  if ((SECONDS > 120)); then
    echo "The cluster did not start. The nodes' messages above say why." >&2
    exit 1
  fi
  sleep 0.5
done
"$@"
