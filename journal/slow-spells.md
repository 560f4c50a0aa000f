# Slow spells, and when to give a node up

## The problem

On 128 virtual machines at four times memory, with no fault, two cycles of the nightly run had not ended after 520 s. Sets of 8 of the same machines took 49 to 132.
The judge gave 156 verdicts in that time, and 24 were under 5% of the usual speed: one every 22 s, where a try needed about a minute.

A verdict raised the same alarm as a lost ping, and was reported as silence. [The graces](waiting-for-slow-machines.md) then forecast the loss from the verdict's speed, and allowed
none at all under 5% in a step's first minute. Nothing checked whether the step was held up. At a verdict the host was taking 42 to 49% of that machine's time, against 6% of the usual
machine's, so most of the verdicts probably blamed a disk or link for stolen time.

Six nodes in namespaces show it. With a link at 2% for 4 s in every 8, a loop with almost no traffic took 63.6 s and not 12.8, and ended only after the spells had.

## The options

| | |
|---|---|
| let no verdict end a step, and add nothing | It cures that loop. But a hung disk then holds a step for as long as it hangs |
| give up whichever node all wait for, with no verdict | Reasoned only. It takes every skewed loop and every long call for a fault, and the replay has the same work. It needs work that can be compared, such as lots |
| go by which replies the caller lacks | Reasoned only. In a scattered loop all are busy and all answer each census, while all wait for one link. Beyond 32 nodes a reply stands for a whole branch |
| go by the share of time that workers stand idle | Reasoned only. Sound workers were idle for half of the time on the 128, and among 400 some node always has a verdict |
| **ask the workers whom they wait for, while a node is in doubt** | Chosen. It sends nothing in a calm cluster |

The wait is the time for which the node has had work, less the most that any one worker had something else to do. So it is zero if some sound straggler is still working, or if the node itself is
computing. The node is given up once the wait equals the rest of the step's time so far. Each such replay doubles the least wait until a step is saved, which bounds their number.

A first version multiplied the node's idle share by the others', stopped a chain of calls at any running worker, and took 16 looks in a wait. In the model of `tests/recovery/hold_ups_test.cpp`, the same
slowness was then counted against the wait three times, and the unluckiest of 400 workers added its noise. A link at 4% cost more than the test allows, and by arithmetic one at 20% would never have been given up.

## Silence

Two more things restarted steps with no failure.

- **Late pings.** Workers could vouch for a node only if they had exchanged work with it. Now the nodes that share its groups are asked too. `network/late_pings_end_no_step` had one replay, and has none.
- **Pauses.** Patience grew only when the same node fell silent twice. With 16 nodes that stood still for 3.5 s in turn, a step of 5 s had not ended after 120 s. Now the least wait doubles whenever a worker that was given up proves
  to be alive, and that step ends after 7 replays. The first silence of a step has the deadline that it had.

A replay, and the earlier passes of a stencil, also counted as no work at all, so a second fault got almost no grace. All of a try now counts.

## Stolen time

A transfer is in doubt if the run queue and the host together explain half of its time. The host's part is the most that one core lost, or twice what the usual core lost. A sum over the cores would excuse everything on a large machine.
This is tested on counts alone, as no host here could be made to steal. The real verdicts on links were all above 12%, so theft excuses no link under 2.5%.

## What it gains

These are single runs on four shared cores. `brief_slow_spells_stop_a_long_step` takes 13.2 s under its spells, and 13.1 when calm. With a link of 3 Mbit/s for good, a fetch, a convoy of lookups, a save and two overlapped steps each gave the
node up after a wait of about 2 s, and ended in 4 to 7 s. On starved cores the verdict came later, and they took up to 16 s.

`./run bench uneven CASE --nodes 6 --lat 512 --lon 1280 --memory 16M --cycles 1 --rounds 1` gave these seconds, with each run's calm time in brackets. Every run that ended had the reference's lines, and the new code replayed nothing.

| case | 9ccf3457 | with the rule |
|---|---|---|
| `verdicts --sweeps 300 --pace 6 --limit 3` | **no cycle ended in 66** (22.0) | 29.9 (26.3) |
| `verdicts --sweeps 200 --limit 5` | 75.1 (16.9) | 21.7 (23.8) |
| `fleet --sweeps 200 --pace 6`, with the 128 machines' records | 43.7 (21.8) | 25.8 (22.3) |

The old code doesn't stall in the last. Only three of its spells got a verdict, perhaps because thieves starve the probes. Slowing the store's disk for a verdict on a disk also brought only three, so the bed slows the link instead, unless it is given `--by-disk`.

## What is left

- A running loop goes at a crawling node's pace until the rule fires. In the model, where thirty of 400 nodes always really crawl, a scattered step of under a minute takes up to a quarter of an hour, and replays gain nothing. Only moving work within a step cures that.
- A link of 1 Mbit/s is still judged late: calls waited up to 8 s in `network/full_link_is_judged_late`.
- None of this has run on separate machines.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/slow-machines](../docs/internals/slow-machines.md).

### Giving a node up within a step

The rule looks only at nodes that are *in doubt*: those that are set aside from loops, or whose pings are late. A replay
would use any other again, and its work may simply be more. While the caller waits on such a node, it asks all the
workers what they are doing, between once and twenty times a second.

| term | meaning |
|---|---|
| A worker *waits* for the node | It has nothing left to do, or its threads stand idle and its oldest call leads to that node, perhaps through relays. |
| The *wait* | It is the time for which the node has had work, less the most that any one worker was not waiting meanwhile. The node's own processor time is no wait either. So a step's natural straggler adds nothing. |
| *Doing without it* | This takes what the unsaved steps have taken so far, less the wait, and at least 0.3 s. |
