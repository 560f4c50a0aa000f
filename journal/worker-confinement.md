# Confining and starting workers

## The problem

A worker runs a user's code under the node's user ID. It must not reach the node's files or keys. Nodes
may run without root, under Slurm, and a program's first loop should start within 100 ms.

## Options

Each figure is the time to start `/bin/true` that way and wait for it, over 200 runs, on a 32-core AMD
EPYC virtual machine with a load average of about 10.

| option | median | 99th percentile | notes |
|---|---|---|---|
| no confinement, started directly | 1.6 ms | 2.1 ms | |
| through `tarn-confine`, with no walls | 5.8 ms | 6.8 ms | the cost of the extra program and its libraries |
| Landlock and seccomp, system folders only | 8.1 ms | 9.3 ms | chosen for shared clusters |
| the same, reading all but the cluster's folder | 8.9 ms | 9.6 ms | chosen for one user |
| user, mount, PID, network and IPC namespaces (`unshare -Urmpnif --mount-proc`) | 32 ms | 80 ms | before any mounts are set up |
| a user ID for each user | not measured | | needs root |

A first, single run of `unshare` took 8 ms, which suggested that namespaces were cheap. Started back to
back they take four times as long and have a long tail.
Sites also often forbid unprivileged user namespaces (reasoned, not surveyed).

A node can't run code between `fork` and `exec`, either. From a process with 2 GiB in use, `fork` held
the caller for 52 ms and `posix_spawn` for 0.44 ms (medians of 20). The node's loop would be stalled for
that long, so it spawns a small program that confines itself.

## The choice

Landlock for paths, and a seccomp allow-list for the rest. Landlock alone is not enough: it doesn't
govern `chmod`, and Debian 12's version doesn't govern truncation, signals or sockets. A list of denied
calls would miss the next one that the kernel gains.

With this, a small program's first loop on 16 local nodes took 48, 56 and 64 ms in three runs, at a load
average of 41. The first of them also sent the executable.

Landlock can't say "everything except". For a one-user cluster, whose programs may load libraries from
anywhere, each folder above a hidden one is allowed entry by entry. That cost 0.8 ms here.

Memory is capped by watching the resident size rather than with `RLIMIT_AS` or `RLIMIT_DATA`, which
would count fiber stacks that are reserved but never touched. Control groups would be exact, but need
delegation from root. Both were only reasoned about.

## Hiding other nodes

A readable tree may hold other nodes of the same account. Landlock's rules are fixed when a worker starts, so a node searched for those, and [missed some](bugs/far-node-readable.md) after each of two fixes.

Now Landlock allows only the system's libraries. Seccomp passes each open for reading to a thread of the node, which opens the file, judges it by its owner and mode, and hands it over.
If it declines, the call goes on under Landlock, so a mistake in reading the path can only deny. The kernel opens a program's loader with no system call, so `tarn-confine` judges that one file the same way.

| a user's program on three shared nodes | with the search | now |
|---|---|---|
| its first loop, which starts its workers | 42, 40 and 40 ms | 50, 59 and 54 ms |
| an open and close in a body, of 5,000 | 13, 14 and 13 µs | 97, 109 and 99 µs |

Each figure is a median of 11 runs. Release 0.3.0 and the new build, which has other changes too, ran alternately on three cores of that machine, at a load average of about 190. The operator's workers under `tarn up` don't go this way.

These were only reasoned about:

- Opening all of `/usr` in the node would be simpler, but no worker could then start where a parent may not read its child's memory.
- A pool of threads for all workers would let one user's hung file system stop the others. With one thread for each, a slow file held up all of that worker's opens, so each now has up to 16. The figures above are of one.
- A file's mode alone would show other workers' temporary files, so the folders above it count too.

## Smaller limits

A worker starts with a niceness 2 above its node's. Under a heavy load that becomes 5, 10 or 19, by its class. It is the kernel's first choice when memory runs out. If the account has a limit on
tasks (`ulimit -u`), workers leave an eighth of it, up to 256, to the nodes.

Each open for reading [waits for the node](worker-confinement.md#hiding-other-nodes), and a signal whose handler lacks `SA_RESTART` can interrupt it. A slow open holds up no other, until 16 of one worker's are waiting. Reading an open file doesn't involve the node.

A worker that sends itself a signal to end or pause ends with `SIGSYS`.

## The finer rules, as of 0.6.0

The outline and the terms are in [operate/confinement](../docs/operate/confinement.md).

### On a shared cluster

| resource | rule |
|---|---|
| reading files | A worker may read its executable, Tarn's `lib/`, `/usr`, `/lib`, `/lib64`, its own and the system's parts of `/proc`, the processor's description, the loader's cache, the time zone, and paths given to `--allow-read`. It never reads any node's folder, the keys, the folder of `cluster.toml`, other workers' folders, or other processes' memory, environment and command lines. |
| writing files | It may write only to `/dev/null` and to its own temporary folder, which is deleted when it ends. |
| network | It can't open a connection. Its node hands it connections to its own program and that program's other workers. |
| processes | It may start threads but not processes, and may signal only itself. |
| memory | It is killed at 256 MiB above the node's `--memory`, counting shared mappings and swap. |
| threads | It is killed above 256 + `threads` x (the machine's cores + 4). |
| temporary files | It is killed if they and its unsaved writes exceed `--disk` by 64 MiB. It is also killed if they reach the disk's last fortieth (at most 2 GiB), or outnumber its free inodes. |

### Files that the node opens

When the node opens a file for a worker, it refuses:

- keys, files of backups, and anything in a node's folder;
- a file or folder that the node's account owns and others may not read, and anything below a folder of that account
  which others may not enter;
- anything but plain files and folders, and links that lead out of the allowed path.
