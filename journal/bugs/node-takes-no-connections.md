# A node that could call out, but not be called, stayed recovering

- **Showed:** with new incoming connections dropped, a restarted node never caught up (`network/node_takes_no_connections`).
- **Found by:** the review of 0.2.0.
- **Cause:** of two nodes that dial each other, the lower kept its own connection and ignored the other's, even if its own was never made. And a bulk
  connection was dialled only by the end that had something to send.
- **Fix:** the other's connection serves until one's own is open. A node whose bulk connection fails asks its peer, over the control lane, to dial.
- **Tests:** the case.
- **Cost:** one more kind of message between nodes.
- **Tried:** nothing else.
