# Bounding what users keep outside arrays

Quotas counted only arrays' descriptions. So a temporary, a worker's files, or uploads that were never committed could fill a disk
([the bug](bugs/temporary-took-the-disk-from-other-users.md)), and that cost others [their deleted arrays](bugs/full-disk-cost-others-deleted-arrays.md).

## Why the first cure failed

823bba32 gave each user credit on each node. A call with none waited, but for the *foremost*, which had sent most. a80da941 took that out after one failing run.

That commit was built again with a line of log for each measurement. With the case's eight programs it passed 16 runs of 16, and with 24 programs it failed 2 of 3.
In the failing run that was read closely, all three nodes had the same foremost call, with 6 of its 8 MiB sent and 6 MiB of credit left. It sent nothing more for over 300 measurements,
while the others were refused thousands of times, until their deadlines. Saved bytes stayed at 7 MiB, so the earlier guess, that honest bytes pass every bound, was not the cause.

The design assumed that the foremost call can always finish. But it can wait for something that the others hold: a program in one of those runs said that it was waiting for its turn at memory,
and the programs that had the memory were waiting for credit. It was not shown that this program was the foremost.

## Options

| option | verdict |
|---|---|
| credit and waiting (823bba32) | Any order among calls has this deadlock, as a step may pause anywhere between its uploads |
| a pending array in the catalog for each temporary | Not built. It would count at once and exactly, but not sorts, Dask's files or uploads, and each temporary would cost two edits and need every group |
| take bytes away only on a full disk | Kept, for classes. Alone it bounds nothing between users of one class |
| **refuse beyond a wide margin, and let nobody wait** | Chosen |

A node allows a user four times its share of their quota, or of all that they may write, plus a sixteenth of its disk. The sixteenth is for uneven layouts, small quotas, and
sorts of arrays that the user may only read. It counts the blobs and staged patches of open calls, and workers' files. It adds up what it admits, and measures again only
when that sum passes the allowance. It refuses only after a new measurement and a word from the catalog.

The node that receives an upload judges it, and its peers' copies count only against later uploads there. Workers' files are measured four times a second. So the bound can be passed by what is on its way.

## Whose deleted arrays go

Taking only the asker's own would let anybody block a disk with deleted arrays, which no quota refuses. A lab whose users replace their results daily would then fail its nightly run.
So another user's go in three cases: if they pass that user's quota, for the operator or the reserved class, and for a refused save of a class above the owner's or by a user who keeps less on the short disks than they take.
A spill never has that last right, as its bytes are gone by the time that it asks. When a disk is only nearly full, whoever holds most on it counts as the asker.

That rule still lost Ann's array in 4 of 17 runs, each time, where it was traced, within 2 s of the end of Bob's spill. The nodes had yet to measure their disks again, and Bob held nothing. So a shortage must now last 2 s
before it costs anybody an array who has not asked.

## Left

A client without the library can still fill the padding of blocks at an array's edge, upload a blob that its commit has already named, or write under a claim that it then withdraws.
Such a disk costs nobody a deleted array. Old versions count toward no quota, and give way by class.
