# Judging a link that is full

## The problem

Beside a link of 0.3 to 2 Mbit/s, calls mostly waited under 3.3 s, but in about one fault of four they waited 4.3 to 5.4 (`network/full_link_is_judged_late`, whose limit is 4).
Nobody knew why. A trace of every slow or failed call, in all processes, showed that there was no one cause. Any message of the slow node takes 0.5 to 2 s, so each step
that needs one adds that much.

## What the traces showed

| cause | it cost | cure |
|---|---|---|
| A witness emptied its list of late peers at each tick, and filled it by a call to itself. A report that was due left in between, and the full one was then skipped | the evidence was missing from every other tick | the list is made as the report is |
| Witnesses counted only while the slow node's reports were overdue. So one that got through, and agreed with them, started the usual 0.7 s of waiting | 0.8 s | a report of under 5% settles it with one witness |
| A judge that had just been elected ignored witnesses until it had heard the node itself | 1.5 s | it waits 0.7 s from its first review |
| After the verdict, calls still went to the old leader, and waited for it to name the new one. Its late pings had lengthened their patience | 1.1 s | the first try at such a node has 0.4 s, and the extra patience ends |
| A commit that was under way at the verdict stayed there, and kept its locks in all other groups | 2 s | it is repeated, as transfers were |

The first version let any report under a third of the usual rate count as agreement. A link that is only busy would then have got the witnesses' figure, which can be a thousandth.

These were only reasoned about:

- **Count an echo that came back late.** A node that wakes from a pause would have four witnesses against it.
- **Believe a very low report at once.** A cut of half a second would then set a node aside for 7.5 s.
- **Let followers take the lead without the slow leader.** It would save the handover's two messages, but changes elections.

## What it gains

Five machines in namespaces, with three or four such clusters at once, on 32 cores whose load average was about 150. These are the longest waits in each fault, at 0.3, 1 and 2 Mbit/s.
The rows have different mixes of those, and the noise is too great to say what each cure gains alone.

| build | faults | verdict, in seconds | median wait | the longest three |
|---|---|---|---|---|
| before | 15 | 1.2 to 3.4 | 2.4 | 3.2, 3.7, 4.0 |
| with all but the last cure | 20 | 1.1 to 2.2 | 2.6 | 3.1, 3.1, 4.1 |
| with all | 40 | not traced | 2.0 | 4.0, 4.0, 6.5 |

The last row's two longest came in the same seconds in separate clusters, so the machine may have stalled. That is a guess, and the case stays open.

## What messages cost

The same tracing counted the nightly run's frames, and 64 virtual machines' samples gave the tunnels' cost. Nothing was changed for it.

- Tunnels cost 6.3 ms for each MB during stencils, and 13 to 15 during scattered steps. So there about half of their time goes on small packets.
  Among 16 namespaces with an MTU of 60,000, a machine's packets were 44% bare acknowledgements, 24% under 2 kB, and 22% full.
- A profile of nodes and workers was flat. No copy or system call in `net` took much over 1% of the run.
- Probes send about 3 MB/s from each machine whose link is in light use. Running the large one only every 1.5 s would save about 0.01 cores, by arithmetic, and find a slow link half a second later. It was not built.
- In one starved run a node sent 69,000 packets of under 2 kB, with no loss made on purpose. A connection had probably [given up large packets](large-packets.md), as it does
  if its trial goes unacknowledged for two timeouts. Nodes now log that. It did not happen again in one more run.
