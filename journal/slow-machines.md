# Slow and half-connected machines

## The problem

A dead machine cost the nightly run on 32 machines almost nothing. One whose link ran at 200 Mbit/s made it ten times
as long, since it stayed a home, a leader and a place to save. And some faults that leave every block a majority gave
errors. These are the longest waits in `fault-test lasting`, in seconds, on a 32-core machine at a load of 50 to 140.

| fault | before, held for 40 s | before, four of 6 s | after, four of 5 s |
|---|---|---|---|
| a node is cut from its peers | **an error** after 31.9, which blamed two sound nodes | each as long as the fault | 1.3 to 2.5 |
| a link is cut | 25.7, for `remove` | 5.0 to 6.1 | 1.1 to 1.9 |
| the same, one way | 22.8 | 5.3 to 6.0 | 1.2 to 2.3 |
| a node's workers are paused | 3.2 | 3.1 to 3.2 | 0.9 to 1.3 |

## Cuts

| option | | |
|---|---|---|
| teach each caller to cope: the catalog asks another node to drop an array, a program keeps the two nodes' workers apart | reasoned | one fix for each pair that talks, and a reduction needs every pair |
| treat one end as dead | reasoned | it gives up a sound node, and the two ends can't agree on which |
| send their traffic through a third node (chosen) | the table above | nothing above the transport knows of the cut |

A detour must not be taken to a node that was only paused, so it has to beat a direct ping by a margin. One was still
taken once, from a node whose link was full, and the calls that it broke cost a replay. Calls between workers are
therefore sent again on the detour. The first version timed its pings by the clock. On 200 nodes under load one node ended with
107 to 167 connections, probably because starved nodes took their relays for silent. They count their own ticks now.
That guess was at most part of it. Counted straight after `tarn up`, the catalog's leader had 142 to 156 connections, all its own
and most used for one ping. Its first calls had found no relay up, gone direct, and been refused, so it watched every node. Now
only neighbours and direct methods are watched, and only neighbours and known peers are asked for a detour: 31 to 35.

A node with no peers left, and one whose worker has stopped, know that themselves. So they say it in the reply to a
keep-alive, and the program takes it for silence. Killing a stalled worker would have been simpler, but throws away unsaved
writes that a short wait might keep, and defeats a debugger. A worker that is waiting for a core is never stalled.

## A lost machine of 8 nodes

Once in 11 losses an `on` had waited 24 s and a loop 40 s. **We did not reproduce that**: in 13 losses on the old code the worst
wait was 5.1 s. But 24 s is 8 times a call's patience, and the code explains it. The limit for silence was four times the
median silence, so if most of the watched nodes were on the lost machine, the limit ran away and each node had to be found by patience.
Each machine now has one voice in that median, which a simulated test checks, and a silent node's neighbours are pinged at once.

On one busy machine, ten losses on 8 cores gave worst waits of 2.0 to 5.1 s before and 1.9 to 4.8 s after, against 2.0 and
2.5 s with no fault, so that says little. On five machines of two cores, each cut off once, an element waited at most
1.8 s, an `on` 1.9 s, a loop 3.3 s and a step of many loops 5.1 s, with no violation in 102,637 operations.

## Measuring

| option | | |
|---|---|---|
| time the real traffic | reasoned | it shows demand and not capacity. One slow link slows everybody's traffic, and a node that is set aside has none to show that it has recovered |
| round trips of pings | reasoned | a hot node's queue looks the same as a slow link's |
| TCP's own estimates | reasoned | the busy connections belong to workers, and are idle between runs |
| a small probe, or the real traffic if that is quicker (chosen) | below | it is a lower bound on capacity, whether idle or busy |

Processors are read from the kernel's accounts. A timed loop would also see a throttled clock, but an idle machine's
clock is low by design, so one that was set aside would never come back.

The first thresholds were wrong, as the first run on 8 machines showed. Sound disks measured 333 to 4,800 MB/s, and one
was set aside in a calm run. Idle links were set aside at a quarter of the usual 280 MB/s. The likely cause is that the larger probes
were single messages of 8 MiB, and the half second of confirmation took no new sample. A false verdict is dear: two of them, beside
a true one, took a run from 13.6 to 30.8 s. Probes now go in pieces, a doubt is sampled four times a second for 0.9 s, and the
thresholds are lower. After that, three calm runs on 32 machines and two on 8 set nobody aside. Nodes were still set aside for
6 to 8 s just after a power cut, and just after a cut had healed.

On one machine that other work kept at a load of 60 to 90, six of eight pinned nodes were named for their processors at once. That
was true of each at some moment, and useless. Hence the rules that a busy median judges no processors, and that most nodes are never slow.

## Who judges

Each node could judge its own peers, but then a group's replicas and a program's homes would disagree, and a median of
four is poor. The catalog's leader sees all. The view is not logged, since it changes only time. That had a cost: a
slow leader set itself aside and handed over before its successor had the verdict, and was handed the lead back. The verdict now
travels ahead of the handover, and in every report.

Every role takes the view as an order of preference, and none as a ban. So nothing has to undo a verdict when another machine fails.

## Results

The nightly run of four cycles on 32 virtual machines of 4 cores, with 400 MiB of field each, in seconds. Traffic is tunnelled, and
links measured about 280 MB/s. Each figure is one run, and every line that was printed was right. The two columns had different
machines, and the second has the later default layout.

| | first cluster | second cluster |
|---|---|---|
| calm | 14.6, 16.6, 16.8 | 18.3, 18.3, 20.0, 21.3 |
| a link at 400 or 250 Mbit/s, from 3 or 5 s before | 20.4 | 24.5 |
| a disk at 20 MiB/s | 20.8 | |
| 36 busy processes on one machine | 18.2 | |
| a link that flaps every 3 s | | 20.5, and one verdict |
| three links at 25 to 250 Mbit/s; those three cut off | 23.0; 22.6 | |
| a rack of 8 behind 500 Mbit/s; that rack cut off | | 25.6; 24.9 |
| the catalog's leader falls to 200 Mbit/s in mid-run | **28.7** | **37.2, 35.4** |
| another machine falls to 25 Mbit/s in mid-run | | **30.3** |
| all lose power for 2 s in mid-run | 23.6 | **no line in 45 s** |

On 8 machines, calm took 13.6 s and a link at 200 Mbit/s 14.9. On another 8, where calm took 20.2, that link cost 17.2, or 20.5 from
the first second. The p99 of an element operation beside those runs went from 25 to 36 ms, and of an `on` from 21 to 18.

**A link that slows in mid-run** took 4 to 14 s to be judged, against an aim of 2. The speeds that were published were also far too
high, such as 0.22 for 0.01. A peer was not sampled again until its last echo came back, which behind a full link takes many
seconds, so one early sample stood. An outstanding echo now serves as the next sample. The [second round](#a-second-round) timed that.

**The power cut.** After the restart, the first use of each old connection failed, so nearly every node was a suspect for 2 s, and all
64 groups were given to one home. That probably explains the 67 s that was seen before. When over a third of the nodes are suspects,
they are now pinged before homes are chosen. That was [not the main cause](#the-power-cut).

On one machine at a load of about 50, `./run bench slow-machine calm link/10` ran 8 nodes in namespaces, after those two changes. In
turn, calm runs took 5.9, 4.8 and 4.6 s, and runs with one link ten times slower 8.0, 4.6 and 3.8 s. The node was taken back after 7, 13 and
25 s, since each new fault counted as a relapse.

## A pause among 200 nodes

A running loop waited 0.77 s: by the timers, about 0.35 s to find the node, and 0.4 s more at each node that relayed through it. Halving the
relays' patience was not tried, as [load already sets it off](routing.md). A program now tells its nodes of one that it finds
silent, and counts the time for which a deputy had already watched it. On 25 machines of 8 nodes, five pauses held a stream of
10 ms loops for 0.30, 0.37, 0.37, 0.41 and 0.42 s. **The aim of 0.3 s is missed.** The least limit of 175 ms and the wait for
the next ping are most of what is left.

## A second round

This is the nightly run of four cycles on 32 virtual machines of 4 cores, with 400 MiB of field each and the caller on a further one.
Their tunnelled links carry about 300 MB/s, and their disks write about 900. Each figure is one run, and every line was right. Runs marked † are of
commit 26dc9f7, and the others have a later link meter, which still probed idle links. The p99 is of one program's element operations and `on` calls beside the run.

| fault | seconds | aim | verdict after, s | p99, ms |
|---|---|---|---|---|
| none | 15.7†, 15.7†, 16.7†, 16.3, 17.4 | | | 42; 57 to 69 |
| a link at 250 Mbit/s, from before the run | **22.6**† | 21.2 | 1.9† | 38; 46 |
| a disk at 20 MiB/s, from before | 17.3† | 21.2 | | 38; 55 |
| 36 busy processes on one machine, from before | **22.0**† | 21.2 | | 39; 50 |
| the catalog's leader's link falls to 250 Mbit/s in mid-run | 20.9 | 29.3 | 1.9 | 40; 69 |
| a link falls to 25 Mbit/s in mid-run | 21.3 | 29.3 | 1.7 | 39; 61 |
| a disk falls to 20 MiB/s in mid-run | 19.7† | 29.3 | 1.9† | 39; 65 |
| 36 busy processes start in mid-run | 18.1† | 29.3 | **2.6**† | 39; 64 |
| three links at 25 to 250 Mbit/s; those three cut off | 22.0; 28.5 | 34.2 | | |
| a rack of 8 behind 500 Mbit/s; that rack cut off | 27.7; 26.5 | 31.9 | | |
| all lose power for 2 s in mid-run | 25.8, 28.1, **32.2** | 27.4 | | |

The two links were taken back 8.5 and 8.8 s after they recovered. Recovery from a power cut has
[changed since](#the-power-cut), and has not been timed again. Nor have quotas, or data beyond memory.

On 25 such machines with 8 nodes each and half that field, calm runs took 18.2 to 26.0 s. With one machine's link at 250 Mbit/s from before, a run took
24.5 s, and with one that fell to 25 Mbit/s in mid-run, 36.5 s. A pause of 2 s in one of those 200 nodes held a stream of 10 ms loops for 0.28 to 0.39 s, in eight
trials. The aim of 0.3 s was met in four.

### The power cut

The first run after the fix above took 58 s, and the next 22.7. We guessed at uneven homes again, and printed every setback. In a
bad run the program gave up a sound node as silent every 0.2 s, for 20 to 35 s. **A ping that failed with its connection was never
sent again**, because the time to the next ping was counted only after an answer. So the node stayed silent until nothing had watched it
for a second, and the retries saw to it that something always did. A single killed node never showed this, since it is passed over, and so forgotten.

With that mended, three cuts took 25.8, 28.1 and 32.2 s. The traces showed three smaller causes.

| cause | change |
|---|---|
| homes followed the router's *guess* at each leader, which goes round the replicas while none answers | they follow the last leader that answered |
| the replay began when two thirds of the nodes were back, with up to six groups on one | suspects are asked again for as long as more keep coming back |
| each node had a dead bulk connection, whose first use failed a launch after the restart | it is closed with the control connection |

Taking a new snapshot after an outage would have waited for every leader, and was simpler. But a step that only reads would then
fail if another program had written meanwhile, and it is promised its snapshot.

### Judging sooner

| design | from the fault to the verdict |
|---|---|
| one peer at a time, and the best of the four (26dc9f7) | 2.8, 2.8 and 8.4 s |
| four peers at once, the quick ones getting more; twice a second while the link is in use (chosen) | 1.7 and 1.9 s |

The old design needed four samples of 0.25 s to rule out a slow peer, and four more to confirm. Single samples of sound links are very
uneven: of 12,053 under load, the median was 181 MB/s and one in fifty under 44, which is what a link ten times slower shows. Still, in three minutes on 32 machines no sound link was judged slow.

With 8 nodes on a machine, each was judged by itself. Those behind a full link got their verdicts up to 7.6 s apart, and twice a node that
was probably short of a core had its disk set aside. Nodes that share a link or a disk now share their median.

**The first version of the new echoes did harm**, which an independent check found. Each of four peers kept up to 512 KiB under way to the slow
node, even once it was set aside, and that alone filled a link of 8 MB/s. These are the longest waits in each round of `fault-test --seed 61012 lasting SlowLink`, at
a load of 90 to 140.

| | seconds |
|---|---|
| as first written | 2.8, 2.8; 2.1, 10.1, 8.8, 8.0 |
| no echoes to a peer that is set aside | 3.0, 2.5, 3.5, 7.0 |
| and 512 KiB under way to all four together (chosen) | 2.9, 2.2, 3.8, 6.9, 3.7, 2.6; 2.4, 2.6, 4.3, 7.2 |

The fourth round is slow each time. In a trace, the node had measured its link within a second, but its report took 3.4 s to cross it. Peers could report the
slow node instead, since their echoes to it are late and their own links are free. That was not built.

**Coming back.** A hold that doubled with each relapse kept a flapping link aside, but broke the aim of 10 s from the second fault on. No rule can
both keep out a link that is sound for 10 s at a time and take it back within 10. So there is one hold, of 7.5 s. A link that is sound for longer
between faults costs a replay each time.

**A quota** leaves the cores idle, so the kernel's accounts showed a sound machine. Counting throttled periods would forget the quota once the node was
set aside and idle. The quota itself is read instead.

### The pause, again

A trace of six pauses among 200 nodes gave the parts, in ms.

| | until the alarm | asking the others | asking again | the rest of the loop | in all |
|---|---|---|---|---|---|
| before | 168 to 285 | 51 to 105 | 8 to 31 | 23 to 50 | 336 to 419 |
| relays are warned at half the limit, which is at least 150 and not 175 | 189 to 254 | 27 to 56 | 11 to 67 | 24 to 59 | 279 to 394 |

The lower floor gained less than we expected, because with 8 nodes on 4 cores the limit mostly stood at 195 ms, four times the slowest ping.
The second question is now left out, since each worker checks a stand-in anyway.

Two loops of 0.25 s that a pause stretched to 0.72 and 1.10 s were no regression: the plot in a653020 has 0.95 and 1.15 s. Each of those loops takes
its own snapshot, so the second waits for an election.

Calm runs on those 200 nodes showed one more fault. In three of five, a launch was replayed because a connection between two nodes had closed, probably for a
needless detour at the other end. A call for a worker is now sent once more.

### What was left unmeasured

No machines could be had after those runs. So the last three changes for a power cut, the shared verdicts, the quicker processor meter and
the quota are tested, but not timed on separate machines. Nor are 8 machines, a flapping link, a hundredfold slower processor, or data beyond memory.

Two runs that began after a fault missed 1.3 times calm, at 1.35 and 1.39. A node's two groups go to two neighbours, who then have half as much again to
sweep and save, and a lost node costs the same. Only smaller groups would spread that further, and they were not tried. In one of the two, and in the run with three machines cut
off, the first loop also took 3.4 and 7.3 s and not 0.7. We did not find out why, and cutting a node off on the test bed did not repeat it.

## A disk at a fifth of its speed

Four nodes in namespaces, each on a core of a busy machine, had their writes held to 100 MiB/s, and one to 20. These are seconds for three cycles of 768 by 1,280, one run after another on the same cluster. Every line was right.

| | seconds | verdict |
|---|---|---|
| no slow disk | 3.2, 3.1 | |
| a disk is slow under 0.3 for 3 s, as well as under 0.15 | 12.8, 13.7 | none |
| and a disk with a backlog is rated by what it moves | 10.0, 3.2, 3.5 | 0.18, late in the first run |
| and no probe is credited with more than the last second's traffic (chosen) | 8.3, 3.0 | 0.14 |

We guessed that the threshold was the trouble, and it was the meter. It read the disk of 21 MB/s as 64 to 93, because the kernel counts a transfer when it begins, and a probe of 40 ms was credited
with a slice of 2 MiB. Mending that for backlogs alone was dangerous: with all four disks at 40 MiB/s, one read 40 while the median was 115 to 130. Now they read 33 to 74.

Setting a node aside used to move its groups, so two neighbours had half as much again to compute, whatever the cause. A node whose disk alone is slow now keeps them, unless its workers need the disk.
That change was not timed by itself.

A slow processor or link still costs half as much again in loops that are bound by processors. Two groups for each node can't be shared among fifteen more finely than that.

## A third copy that lags

A replica that was too quick to be set aside could lag by only 64 MiB, as the uploader kept those bytes in memory. So every burst of saving went at its pace.

| option | verdict |
|---|---|
| skip its copies, and leave them to repair | reasoned only. Nothing would bound the lag, and repair takes only a quarter of the time |
| the uploader reads them back and sends them | reasoned only. The replica's own repair would fetch the same blobs |
| **the uploader keeps their names, and tells the replica to fetch each** | chosen. The next transaction still waits for them |
| let the lag span three transactions, so that a field is replaced before it is copied | not built. It alone would help a disk that can't keep up, but a node that is not set aside would lag by over a cycle |

Four nodes in namespaces shared three or four cores of an overloaded machine, with old and new at the same time. Figures are seconds of single runs. Lines were checked only in the runs with slow links.

| | before | after |
|---|---|---|
| beyond memory (1,536 by 2,560 in 100M, two cycles), disks of 60 MiB/s: the sweeps | 13.2 | 13.6 |
| the same with one disk of 26: the sweeps; the run | 26.5; 42.9 | 18.0; 36.9 |
| in memory (512 by 1,280, four cycles), one disk of 24: the run, of 6.3 when calm | 9.8 | 10.2 |
| links of 300 Mbit/s (768 by 1,280, three cycles) | 10.7, 9.9 | 10.9, 9.0 |

So it gains where saves come in bursts that the program waits for. It gains nothing where the slow disk is busy all the time: that one needs 8.9 s for the run's 213 MiB. One link of 130 Mbit/s made the run take
19 to 24 s before the change, and is as full after it. **The aim of 1.25 times is missed** for a disk or link at a third to four fifths of the usual speed, if the run needs all of it. To meet it, such a node must be set aside,
and so count as down, or hold fewer replicas.

## The meters and the judge, as built

| resource | how | when |
|---|---|---|
| link | echoes to four peers at once, with 512 KiB under way in all and none to a peer that is set aside, or the network device's own rate meanwhile if that is more | twice a second while it is in use or its pings are late, about once while it is new or slow, and otherwise every ten minutes |
| disk | a direct write and a sync of 512 KiB, plus what the node and its workers moved meanwhile, but no more than their rate in the last second. A disk that had a backlog then is rated by that alone | each second, while the disk is in use or slow |
| processors | the idle time of its cores, plus what Tarn used of them, over its threads. A control group's quota caps it | four times a second |

A sound link whose device is moving a third of the usual rate needs no echoes. A link is in use once its node has carried 32 KiB of bulk data since the last echoes. Until then the node pings two peers twice a second. They are late if neither answers in 20 ms,
or in the usual time for echoes if that is more. Where it is less, 64 KiB of small echoes go first, so that the large ones don't fill a very slow link.

The best of the last four transfers counts, or of the last two if both were slow. One that looks slow but took under 30 ms
may show only a delay, so it is repeated larger, up to 8 MiB. A slow result is checked at once, and then four times a second
until it is judged. A rate is *in doubt* if one of the node's threads waited for a core for over half of a transfer. It can then clear the node, but not accuse it.
After three echoes in a row that waited so, for over 25 ms each, the node rests longer and longer between them, up to 9 s.

A node with no client, no worker and no sign of a slow link or disk measures, pings and reports only every 2 s.

The judge picks three nodes of each machine to time its link. So a cluster that is starting sends no echoes until its catalog has a leader.
Until a node of a grid has first reached the judge, it measures nothing, and reports only every 2.5 s.

### Judging

A node's *speed* is its measurement over the median node's. Nodes that share a link or a disk have their median for it.

| rule | |
|---|---|
| slow | a link under 0.25 for 0.7 s, a disk under 0.15 for 1.2 s or under 0.3 for 3 s, or processors under 0.55 for 0.9 s or under 0.8 for 3 s |
| set aside | slow, and under a third |
| better again | for 7.5 s, or 9.5 s if its last good and bad spells were both under 10 s. So one that flaps stays aside |
| a busy cluster | processors are not judged while other programs take over a fifth of the median node's. Fewer than half of the nodes are ever slow |

A running step keeps such a node until the time that it may have cost equals what a replay would lose (`caller/recovery/grace.cpp`). If the last node to recover did so within
30 s, the step waits at least twice as long as that took. A node under a twentieth of the usual speed is given up at once, or after 10 s if a replay would take over a minute.

A node that is set aside for its disk alone stays a home, at a speed of 0.9. Its saves go to the two other replicas, and it reads blobs from them. That ends, until the disk is
better, if its workers use the disk, as when they spill, or if the disk hangs or is under a fiftieth of the usual speed.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/slow-machines](../docs/internals/slow-machines.md).

### Measuring

| resource | method | when |
|---|---|---|
| link | The node times echoes to four peers. | twice a second while it is in use, and every ten minutes while idle |
| disk | It times a write and sync of 512 KiB. | each second while it is in use or slow |
| processors | It adds its cores' idle time to what Tarn used. | four times a second |

A transfer that was mostly spent waiting for a core can't accuse a link or a disk. That wait includes the time that a
virtual machine's host has stolen, which counts against the processors instead. Theft excuses no link that is under a
fortieth of the usual speed.

From 450 nodes on, each measures and reports less often. Beyond 64, nodes also pause between reports while the judge
answers late.

### Judging

A link may be too full to carry its node's reports. It is then set aside once two other machines have waited 0.7 s for an
echo, while they go on hearing from it. One is enough if the node's own last report agrees.

### What follows

A slow node gets work in proportion to its speed. One that is set aside normally runs no loops, leads no groups and
relays nothing, and saves don't wait for it. But it keeps its vote, and is used as soon as another replica fails. A node
that is set aside only for its disk goes on running loops that fit in memory.

A verdict only chooses where later work goes. It ends no running step.

TCP may keep a connection slow long after its link has recovered. So when a node is taken back, each end closes those of
its connections for bulk data and saves that the kernel still holds back, and new ones are made.
