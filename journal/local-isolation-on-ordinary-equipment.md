# Local isolation with imperfect indicators and start interlocks

Grants read an undirected flag as "reverse", and a missing indicator as "no passage". In 600 seeds of `fuzz --ordinary` without lost sources, four were late to isolate with no majority. One more opened a `start` switch by grant while it was live.

## Indicators

A grant could name each switch's supply side. That ties grants to the topology: each transfer would reissue them, and a stale one is wrong exactly when the majority is lost. Both rules below need only fixed adjacency.

**Undirected.** All fault current enters a radial zone through one switch, so that one has the most passages. Unless a trip or a directed flag shows the entry, the undirected switch with the highest count is taken as it. Evidence stays a sum (one OR, one total, one maximum), so a peer report keeps its size unless a flag is undirected. A missed entry makes the zone look faulted, as a missed exit always did. That costs opens of dead switches.

**None.** The first idea was to extend the grant's zone across such a switch. But it is often a tie, so the zone would change with each move. Instead the closed switch reports the sum of its far side as its own evidence, and says "partial" until that is complete. A partial reporter answers no request, since two of them would otherwise answer each other for a minute. A test plays all 162 mixes of five switches with four faults each.

**The lockout** was relayed only by switches with an entry, so one missed flag stopped it. Now every closed switch relays it. A zone with two entries, as in a loop closed by hand, waits for both.

## Start interlocks

Such a switch cannot abort an open, so the leader must know that no grant opens it before a close energizes it.

| option | why not |
| --- | --- |
| No grant for these switches | Promise 6 requires isolation with no majority. |
| A leader's acknowledgement ends the grant | The majority can be lost between that and the lockout. |
| A fencing command before each close | One for each motor switch in the pickup, on narrowband links. |
| Wait out the grant's 60 s | The limit for a single fault is 30 s. |

The chosen way is one status bit, "the grant may still open", whose fall is final for the outage. It falls when the evidence shows no fault, or is incomplete after 3 s. Motor switches take longer than that to isolate, so the wait is normally hidden. Finality has a price: such a switch does not act on an outage that preceded its boot or its grant. A silent switch gets a timeout. That is a full sequence only if its last status had the bit set, since a controller that no detour reaches has not heard its peers either.

An open under load can begin after a trip that the controller has yet to sense, so no check in the controller is exact. The reclosers in series are blocked first.

## Batteries

A dead recloser with an empty battery cannot be blocked, and gets power only from a close that needs the block. With no line test, its load stayed dead for good, although a crew had repaired the fault. The block outlives the battery, so it is now set 10 minutes before the end. Blocking every dead recloser at once would also cover failed radios, but would leave those behind a failed mast blocked after their supply returns.

A close that waited for supply when its battery ran out counted as a failed test. Such a close is now released only once a side is live. No DNP3 point gives the remaining time, so the controller counts down from `battery_s`.

## Cold load after a reclose

In 500 seeds with `load`, tight ratings and reclosing, two recloses overloaded a backup. Reserving the cold load of the longest sequence on every segment removed both, and raised the seeds with stranded load from 1 to 21. All of these draw a `ramp_s` of at most 20 s. With the default of 1,200 s the reserve is about 1%, within the 2% that promise 6 spares. A standing block on each feeder that a reclose would overload keeps both promises, but with such a ramp that is most feeders in their normal state. Promise 3 wins.

## One event for a sequence

A fault that cleared at the third shot was three incidents and three momentary interruptions. Keeping a segment logged as dead through a shot would join them, but would show live segments as dead for seconds. Instead a loss takes the incident of the recloser's own load side, and the report joins interruptions that a supply of under 1 s divides. On a derecho of 20 feeders, 48 momentary events cost no operation.

## Left open

- A silent relay, or a silent recloser, delays isolation until a whole sequence has passed. Direct links from each recloser would need about 40 more keys in its grant.
- A recloser that falls silent before it is blocked keeps a close with no line test from supplying it or drawing on it. With one or two dead times the limit of three energizations would allow one such close, but the count of earlier ones is not kept apart from recloses.
- In a loop through an unmarked manual tie, the far recloser is nobody's peer. It can reclose while a grant opens a `start` switch.
