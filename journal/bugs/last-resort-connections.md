# A node of a large cluster had a connection from nearly every other

- **Showed:** `scale.TwoHundredNodes` failed now and then on a busy machine, with 102 sockets at one node. Just after `tarn up` under load, one had 147,
  of which 125 had been opened by nodes that are not its neighbours.
- **Found by:** CI.
- **Cause:** a call went direct if its relays were silent, as they are while a cluster starts or is overloaded. And all the neighbours of a silent node sought it through third nodes
  drawn from anywhere, each of which then dialled it. Such a connection stays for 5 to 10 s.
- **Fix:** its first node sends the call to another neighbour, which has other relays. It goes direct only if that one has none either, or beside a cut. Seven searches in eight go through
  the silent node's own neighbours.
- **Tests:** `net.Routing.ANodeWhoseRelaysAreAllLostIsNotCalledDirectly` and `ASilentNodeIsSought...`.
- **Cost:** one more step for those calls.
- **Tried:** letting every relay step aside. Beside a cut between two machines, calls then went in circles on one of them and failed, for as long as it lasted.
  Only reasoned about: closing such a connection after each call, which costs a handshake each time and bounds nothing.
