# What a worker left behind or used up stopped nodes

**Showed as** `operate/folder_mode_stops_nodes` and `operate/threads_end_node`.

**Cause.** A folder that its owner could not list could not be deleted, and that was fatal at the next start. A node started threads on demand,
and aborted if workers had used up the account's tasks.

**Fix.** Deleting sets a folder's mode first, works at any depth, comes before the node writes anything, and is never fatal. Files in such folders
now count against the worker's limit. A shared node starts its disk threads at once, any node makes do if it is refused more, and workers get a lower limit on tasks than the node's.

**Tests.** The first case; `WorkersFolderTest`; and `EventLoop.MakesDoWhenItIsRefusedMoreThreads`, in place of the second, which needed root and depended on timing. All run as a user who is not root. **Cost.** Ten more idle threads in a shared node.
