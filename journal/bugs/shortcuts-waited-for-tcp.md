# Calls on a cut shortcut waited 10 s for TCP

- **Showed:** with over 64 nodes, going round a cut took up to 16 s (`network/shortcut_waits_for_tcp` shows the cause).
- **Found by:** the review of 0.2.0.
- **Cause:** a shortcut was closed only when its two nodes took a detour. In a grid they mostly don't talk directly, so they took none, and the
  worker's pings went round by the relays. The same held for a program's shortcut whenever its pings got through.
- **Fix:** the kernel gives a shortcut up after 2 s without an acknowledgement. Its calls are then sent through the nodes, as before.
- **Tests:** the case.
- **Cost:** an idle shortcut sends a keep-alive each second, for the 10 s that it may last. One whose worker reads nothing for 2 s may be closed needlessly.
- **Tried:** nothing else.
