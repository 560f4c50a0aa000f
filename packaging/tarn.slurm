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

# With --no-kill, Slurm may keep the job even when it has lost the host that runs the command. That
# host keeps rewriting a file, and Slurm is asked about it only if it stops.
cancel_if_lost() {
  local setup=$1 first_host=$2 pulse last='' list
  while sleep 20; do
    pulse=$(cat "$setup/pulse" 2>/dev/null) || continue
    if [[ $pulse == "$last" ]] && list=$(squeue --noheader --jobs="$SLURM_JOB_ID" --format=%N) &&
      list=$(scontrol show hostnames "$list") && ! grep -qFx "$first_host" <<<"$list"; then
      rm -rf "$setup"
      scancel "$SLURM_JOB_ID"
    fi
    last=$pulse
  done
}

# This script deletes the keys when it ends, unless it is killed or its host fails.
delete_keys_if_over() {
  local setup=$1 state
  ((SLURM_NODEID < 3)) && [[ -d $setup ]] || return 0
  state=$(timeout 2 squeue --noheader --jobs="$SLURM_JOB_ID" --format=%T) || return 0
  [[ $state == RUNNING ]] || rm -rf "$setup"
}

# The new name marks it as left over, so that a later job finishes a deletion that is cut short.
delete_data() {
  local folder=$1 ended=$1-$SLURM_NODEID.ended
  mv "$folder/node-$SLURM_NODEID" "$ended" 2>/dev/null
  compgen -G "$folder/node-*" >/dev/null || rm -rf "$folder" # Hosts may share it.
  rm -rf "$ended"
}

# Each host's task.
#
# It cleans up when it is told to end, for as long as that takes. A cancelled job's tasks may be
# killed outright. Slurm then still runs their epilog, but for only 5 s, so the keys go first.
run_node() {
  local folder=$1 setup=$2 first_host=$3 id=$SLURM_NODEID
  local clean_up
  clean_up=$(printf 'delete_keys_if_over %q; delete_data %q' "$setup" "$folder")
  # shellcheck disable=SC2174  # Only the job's own folder is private.
  mkdir -p -m 700 "$folder" || return
  [[ -O $folder && ! -L $folder ]] || { echo "$folder is another user's" >&2 && return 1; }
  mkdir -m 700 "$folder/node-$id" || return
  printf '#!/usr/bin/env bash\nPATH=%q\n%s\n%s\n' "$PATH" \
    "$(declare -f delete_keys_if_over delete_data)" "$clean_up" >"$folder/epilog"
  chmod +x "$folder/epilog"
  trap 'eval "$clean_up"; exit 0' TERM
  find "${folder%/*}/" -maxdepth 1 -name 'tarn-job-*.ended' -user "$EUID" -exec rm -rf {} + &
  if ((id == 1 || id == 2)); then cancel_if_lost "$setup" "$first_host" & fi
  until tarn node --id "$id" --dir "$folder/node-$id/node" --one-user \
    --threads "$SLURM_CPUS_ON_NODE" --memory "${TARN_MEMORY:-$(default_memory)}"; do
    sleep 5
  done
}

step=
finish() {
  # Under another name, it can't gain a new pulse while it is being deleted.
  mv "$setup" "$setup.keys" 2>/dev/null && rm -rf "$setup.keys"
  [[ $step ]] || return 0
  scancel --quiet --signal=TERM "$SLURM_JOB_ID" || true
  (sleep 300 && kill "$step" 2>/dev/null) & # For a host that doesn't answer.
  wait "$step" || true
}

setup=$(mktemp -d "$PWD/tarn-job-$SLURM_JOB_ID-XXXXXX")
trap finish EXIT
export TARN_CLUSTER=$setup/cluster.toml
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
tarn init --dir "$setup" --port "${TARN_PORT:-7400}" --threads "$SLURM_CPUS_ON_NODE" \
  --memory "${TARN_MEMORY:-$(default_memory)}" "${hosts[@]}" >/dev/null
while :; do
  echo "$SECONDS" >"$setup/pulse" || true
  sleep 5
done 2>/dev/null &

# With these options, a host or a task that fails ends none of the others.
folder=${TARN_SCRATCH:-/tmp}/${setup##*/}-data
srun --quiet --no-kill --kill-on-bad-exit=0 --wait=0 --overlap --whole --export=ALL \
  --nodes="${#hosts[@]}" --ntasks="${#hosts[@]}" --ntasks-per-node=1 \
  --task-epilog="$folder/epilog" \
  bash -c "$(declare -f default_memory cancel_if_lost delete_keys_if_over delete_data run_node)"'
    run_node "$@"' tarn "$folder" "$setup" "$SLURMD_NODENAME" &
step=$!

until [[ $(tarn status --json 2>/dev/null) == *'"serving": true'* ]]; do
  if ((SECONDS > 120)); then
    echo "The cluster did not start. The nodes' messages above say why." >&2
    exit 1
  fi
  sleep 0.5
done
"$@"
