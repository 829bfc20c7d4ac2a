# Sites, the voter and the takeover

A utility has two or three control centres, and a storm can take one. Nothing knew of sites, and the loss of the centre
with the majority needed an offline backup, a restore and new directories, with no protection against an old majority that still ran.

## The voter

**No field key.** The manifest holds the field keys, is signed whole, and passes from replica to replica. A redacted copy for the voter
would need a second signature and digest, and the voter could not pass a revocation on, although it may be the only running holder.
So the manifest is the same everywhere, and the keys also derive from a file that the voter lacks.

**Leading.** The voter may hold the only newest log, so it must be able to win. Its first commit proves that another replica has the log,
and it hands over in the same flush. Five replicas placed 2+2+1, round trips of 28 to 30 ms, virtual time, 100 seeds:

| the leader's site is lost | longest time to the next leader |
| --- | --- |
| the other site has the log | 341 ms |
| only the voter has it | 607 ms |

**A trap.** A leader logs that its election was unproved, and the voter logs nothing. Its successor's election can be proved, and would
then overlook commands from lost entries. Every unproved election follows a skip of terms, so the successor logs any skip that is not logged yet.

## The takeover

**One state for all survivors.** Letting the newest survivor convert its own store, and the others start empty, needs no upload.
But two survivors would then recover as from a lost majority of disks, which waits for six witnesses that the surviving site may not reach.
So the command stages one state everywhere, and the signed manifest that names it is the commit point. The cluster directory stores that
manifest only after the survivors have it. Any later command would otherwise deliver a staged takeover, perhaps after the majority's return.

**Fencing.** A flag for each switch in `IsInDoubt` was the first idea. It misses every rule that asks when a command settles, such as the wait for a dead close.
An unfenced switch is instead unverified until a log time that never comes, which admission, tags and the estimator already respect. The schema is unchanged.
Closed switches count too: the old cluster can open one and close it again under a new tag.
A controller counts as fenced once it reports a new grant, since it saves the term with that. Its witness alone may stay unsaved for 30 s.

**Telling the old cluster.** The first test showed an old group of one that went on commanding beside a fenced controller, since that controller dropped its polls
in silence. It now answers them. The survivors also tell each removed replica directly, with no manifest, so a single returning replica learns too.

**Not at the gateways.** They hold no key, so any host could forge a fence and stop the cluster. They also carry the replies that stop the old one.

With real processes on loopback, five replicas placed 3+2 and 800 controllers, the three were killed during a storm.
The takeover and the resume took 2.0 s in one run, and restoration went on.
A test runs both clusters on one plant, each with its own part of the controllers. In 100 seeds they made 259 and 37 closes, and the auditor found no close onto a fault, no reused epoch and no overload.
Without the fencing, two of those seeds overloaded a feeder.

## Narrow links

A controller sends to one replica, so another site hears nothing by itself, and there was nothing to leave out. What could go was the second copy.
With 12,000 controllers, each follower takes about 1,090 kbit/s when idle. Two at one site took twice that over one link, and now take 1,270 together. The voter takes 59.
The log remains the larger cost in a storm, at about 130 kbit for each fault and follower.

## Upgrades

The obvious design has each release write the previous format until all can read the new one. That needs every new feature to work, or to stay off, in the old format,
and a change of the estimator's records cannot. So the old replicas keep the leadership instead, by the voter's mechanism, and a new release needs no code for it.
The price is that only running replicas count: one that is down at the switch must be upgraded before it returns. Waiting for it would leave a majority with no leader.

Three real replicas were upgraded in turn to a build with the next format number, during faults and 104 writes. None failed, and the slowest took 272 ms.

## Storms with a lost site

[The manual](../docs/performance.md#the-loss-of-a-site) has the figures of real processes on an idle machine. Nothing needed a change.
Twelve simulated storms from seed 77100 had a p99 of 2.37 s with one site, 2.56 s with the site killed, and 2.49 s with it cut off.
Two real runs of each workload, on a machine with a load average above 100, are too few for a pooled p99. They gave 2.30 and 2.52 s with one site, 1.98 and 2.17 s with the site killed,
and 2.40 and 5.71 s with it cut off. That last run was slow before the cut too, with a median of 1.3 s.

## Reclosing after a takeover

One tag had nearly every recloser blocked for 15 to 27 s, since every open switch is in doubt until a lost close could have ended.
Verifying sooner would be unsafe. But a lost entry follows a confirmed tag in the log, so a lost close had its own blocks, and the doubt needs no new ones.
They now wait until the switch should have been verified. The first version tied that wait to the term, and a soak showed a second leader blocking everything again.
On 30 ordinary feeders (`soak --ordinary --seed 42006`), 735 blocks were set before, with six bursts of 70 to 88 in 10 s. Now 320 are, and never over 25 in 10 s.

## The soaks

Six soaks of 10 minutes on 100 feeders had 3 or 4 takeovers, over 20 changes of the group and several site losses each, and one more ran on 30 ordinary feeders. None lost an acknowledged write.
An earlier one found that [a takeover sent uncommitted closes](bugs/takeover-sends-uncommitted-closes.md). Seed 42004 and the ordinary one broke other promises, which [the open leads](open-leads.md) list.

[A lost backhaul](backhaul.md) has its own entry.
