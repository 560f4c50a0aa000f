# Lots and receipts

## The problem

A block's home was fixed for a step, and unsaved work lived only there. So every loop went at the pace of its slowest machine, and
a lost worker cost the whole step. One node of 8 at a quarter of its speed, unseen, made the nightly run take 30.8 s where 9.0 would do.

## The protocol

A *lot* is a run of slices of one group, in a loop's layout. A *pass* is a dense loop, or some sweeps of a stencil.

1. The caller sends each worker the pass: the launch, and where each array's present version is. That is the snapshot, a *layer*
   (below), or the homes.
2. It then keeps three orders with each worker: one being uploaded, one running, and one waiting. An order names a lot and a try.
   A worker is served from the longest queue among the groups that it stores, then from any, and at last repeats another's lot.
3. A try runs in a private workspace, so nobody sees its writes. It uploads each of its blocks, under a name that is computed from the
   transaction, the pass, the try and the block. Its reply is its *receipt*.
4. The first receipt for a lot is accepted. A worker that is lost has its lots put back, and joins again once it has been restarted.
5. The accepted tries, one byte for each lot, are a *layer*: a whole version of the written arrays, which any worker can read from the
   store. The next pass reads it so.
6. After the last pass, the homes *adopt* the layer as that step's writes. Later loops and steps see ordinary blocks. The save only names
   the blobs, and the commit frees those of the losers.

Everything that lots assume is checked. A try must overwrite its own blocks, write no others, read only about its own share, and leave no
trace on its process: no output, failure or file. Otherwise the lots are dropped, and the loop runs at its homes, which finds the serial
first error.

Receipts belong to the operation, and their transaction to the step. They outlive the workspace if all their inputs do, which is so for the
snapshot and for such layers. A replay then only adopts them, or runs the lots that are missing. So homes are changed by making a new
workspace, which costs no work once all that is unsaved is in layers.
