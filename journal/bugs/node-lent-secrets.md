# A node lent keys, stores and private files

**What happened.** Once nodes [opened files for their workers](../worker-confinement.md#hiding-other-nodes), a body could read three kinds of file under `--allow-read`:
any account's private file if the node ran as root, a key that the node's account reads through a group, and another node's store and keys after `chmod -R a+rX`. No release had this.

**Cause.** The node judged by owner and mode alone, and opened files with its own capabilities, which a worker lacks.

**Fix.** The threads that lend drop their capabilities. A key is known by its first line, and a node's folder by `store/blobs.data`. Neither needs a search.

**Also found.** Under a parent with a seccomp listener, no worker started. Such workers now run with nothing lent.
By reasoning only: a dying node closed the listener just before its workers were killed, so that opens could fail. Workers now hold it open.

**Tests.** `operate/node_lends_secrets`.

**Later.** On a busy machine, pausing a node could fail an open (`operate/paused_node_spoils_an_open`). Linux's calls to lend a file and to answer give `EINTR` if
the process is stopped while they wait for the listener's lock, though no signal has a handler. The first error went to the body, and the second left it unanswered.
A bare listener with 48 threads met them 4 and 8 times in 8,559 pauses. Both calls are now repeated, which `operate/interrupted_loan_spoils_an_open` checks in every run.

**Left.** A key whose first line has been deleted is hidden only by its mode, unless it is the node's own.
