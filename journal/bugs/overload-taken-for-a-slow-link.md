# Healthy nodes on an overloaded machine were set aside, and then replaced

- **Showed:** on an oversubscribed machine, three of five nodes were set aside as slow links. A node that shared its core with six busy processes
  was replaced (`network/overloaded_node_is_replaced`).
- **Found by:** the review of 0.2.0.
- **Cause:** a probe's time included its waits for a core. With six busy processes to a core, a third of the probes seemed slow, and in those the node
  had mostly waited for 55 to 90% of the time. Behind a link that was really slow, it waited for 9 to 37%. And any verdict led to a replacement, even one on
  processors.
- **Fix:** a rate is *in doubt* if a thread of the node waited for a core for over half of a probe. It can then clear a node, but not accuse it. Only a link or
  disk that keeps being found slow beyond doubt leads to a replacement.
- **Tests:** the case; `placement.Judged.RatesThatAreInDoubt...` and `OnlyALinkOrDisk...`; `placement.Gauge.IsInDoubt...`.
- **Cost:** a probe reads one small file for each of the node's threads, twice. A slow link on an overloaded machine is judged later. A node that is
  only short of cores stays aside for as long as that lasts.
- **Tried:** only reasoned about: dropping such probes, or taking the wait off their time. The usual rate would then stay high while most machines are overloaded, and
  the one that is not would be blamed for its starved peers.
