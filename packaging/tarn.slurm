#!/usr/bin/env bash
#SBATCH --nodes=3
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#
# Runs a command on a Tarn cluster that lasts as long as the job:
#
#   sbatch --nodes=8 tarn.slurm ./program ARGUMENTS
#
# It needs `tarn` in PATH, and to be submitted from a folder that all the hosts see. The arrays are
# deleted at the end, so export what you want to keep.
set -euo pipefail
(($#)) || { echo "usage: sbatch [--nodes=N] tarn.slurm COMMAND [ARGUMENT...]" >&2 && exit 2; }

# Half of what the job has on this host. The rest is for the command and the disk's cache.
default_memory() {
  local mebibytes=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_ON_NODE))}
  ((mebibytes)) || mebibytes=$(sinfo --noheader --nodes="$SLURMD_NODENAME" --format=%m)
  echo "$((mebibytes / 2))M"
}

# With --no-kill, Slurm may keep the job even when it has lost the host that runs the command.
cancel_if_lost() {
  local list
  while sleep 10; do
    list=$(squeue --noheader --jobs="$SLURM_JOB_ID" --format=%N) &&
      list=$(scontrol show hostnames "$list") || continue
    grep -qFx "$1" <<<"$list" || scancel "$SLURM_JOB_ID"
  done
}

# Each host's job step.
#
# A cancelled job can start no more steps, and those that it has may be killed outright. Slurm still
# runs a task's epilog, so that is what cleans up. It removes the keys too if the job is over, in
# case the host that runs this script has failed.
run_node() {
  local id=$1 data=$2 setup=$3 first_host=$4
  mkdir -p "${data%/*}" && mkdir -m 700 "$data" || return
  printf '#!/usr/bin/env bash
    rm -rf %q
    state=$(%q --noheader --jobs=%q --format=%%T) || exit
    [[ $state == RUNNING ]] || rm -rf %q\n' \
    "$data" "$(command -v squeue)" "$SLURM_JOB_ID" "$setup" >"$data/epilog"
  chmod +x "$data/epilog"
  trap 'exit 0' TERM
  if ((id < 3)); then cancel_if_lost "$first_host" & fi
  until tarn node --id "$id" --dir "$data/node" --one-user --threads "$SLURM_CPUS_ON_NODE" \
    --memory "${TARN_MEMORY:-$(default_memory)}"; do
    sleep 5
  done
}

steps=()
finish() {
  rm -rf "$setup"
  ((${#steps[@]})) || return 0
  scancel --quiet --signal=TERM "$SLURM_JOB_ID" || true
  (sleep 10 && kill "${steps[@]}" 2>/dev/null) & # For a host that doesn't answer.
  wait "${steps[@]}" || true
}

setup=$(mktemp -d "$PWD/tarn-job-$SLURM_JOB_ID-XXXXXX")
trap finish EXIT
export TARN_CLUSTER=$setup/cluster.toml
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
tarn init --dir "$setup" --port "${TARN_PORT:-7400}" --threads "$SLURM_CPUS_ON_NODE" \
  --memory "${TARN_MEMORY:-$(default_memory)}" "${hosts[@]}" >/dev/null

# One step for each host, so that a host that fails ends only its own.
for id in "${!hosts[@]}"; do
  data=${TARN_SCRATCH:-/tmp}/${setup##*/}-node-$id
  srun --quiet --overlap --whole --nodes=1 --ntasks=1 --nodelist="${hosts[id]}" --export=ALL \
    --task-epilog="$data/epilog" \
    bash -c "$(declare -f default_memory cancel_if_lost run_node)"'; run_node "$@"' \
    tarn "$id" "$data" "$setup" "$SLURMD_NODENAME" &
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
