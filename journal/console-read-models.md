# What the console reads, and where it is computed

## Problem

One goroutine owns a replica's state, and restoration waits whenever it is busy. Fifty consoles need totals for the whole utility, alarms, and the
detail of a feeder, within 1 s of a change. The existing reads did not fit: `GetStatus` visits every switch, and `ListOutages` runs the planner's
explanation for every dead segment and works only on the leader.

## Options

| option | verdict |
| --- | --- |
| Each console polls the existing RPCs | Not built. Its cost on the loop is consoles times switches. |
| Compute one shared overview on the loop | Not built. The same computation, timed off the loop, takes 1.2 ms at 12,000 switches with 400 incidents, and 18 to 21 ms at 120,000 with 4,000. Five stalls of 20 ms a second would be in every restoration's path. |
| Keep incremental indexes (off-normal, stuck, by substation) in the replicated state | Not built. It adds code to the safety-critical apply path for a display. |
| A second copy of the state, off the loop, fed with the applied entries | Chosen. The history needs the previous state to describe a change anyway, so one copy serves both. The loop only appends a slice header for each entry. It costs the memory of one more `state.State`. |

What is not in the log must still come from the loop: the freshness proof (constant time), the age of every radio link (0.05 ms at 12,000 and about
2 ms at 120,000, once a second, in batches of 4,096), and one feeder's statuses, reasons and load flows (0.14 to 0.31 ms).

The proof is read before the copy, and reading the copy first drains its queue. In the other order, a page could show an old state with a new proof.

With 50 clients on 50 different feeders at 1,500 feeders, the leader's loop went from 5.7%, 5.6%, 5.6% and 7.0% busy to 9.4%, 6.5%, 7.2% and 7.3%. The
machine was shared, and the metric includes disk waits, so the differences are noisy. The benchmark predicts 165 details a second times 0.15 ms, or 2.5%. Feeder details are the
only cost that grows with consoles. If it ever matters, move their load flows off the loop.

The survey is now kept for each feeder, and renewed only near a change: see [reads at scale](reads-at-scale.md).

## The stream sends whole overviews

A stream of differences needs a queue for each client and a resynchronization path. An overview holds only abnormal substations and at most
200 alarms, so it is simply sent whole, and a slow client skips some. Its JSON is encoded once for all streams; that gain was not measured by itself.

## What failed

- **Page loads of up to 18 s.** The first measurement gave a median of 631 ms and a maximum of 18,032 ms. The chain of ES module
  imports was one suspect. The cause that fitted the maximum was that pages left behind kept their streams open, and the loopback proxy of `up` speaks HTTP/1.1, with six connections for each
  server. Closing the stream when the page is hidden was the only change to loading, and gave medians of 229 to 359 ms and a maximum of 438 ms. The machine's load differed between the runs, so not all of the median's gain need be due to it. No bundling or preloading was needed.
- **A grey tile with customers out.** Two faults joined by a closed tie form one incident, whose alarm named one feeder. The priority now marks every feeder that has a dead segment.
- **A fault off the screen.** On a feeder with 30 switches the fault lay beyond the right edge, and the visible part looked normal. Scaling to fit makes the
  labels unreadable, so a long feeder has a miniature above it, and scrolls to a new fault or selection.
- **An imported network with no customer counts** showed "0 customers" everywhere. The diagram and the alarm text now give kW as well or instead.
- **The browser test assumed that a trip is logged before its loss of supply.** They are separate reports and arrive in either order.

## No framework

Rebuilding the page at each overview would swallow any click whose element is replaced between press and release. A patcher of about 50 lines updates elements in
place, and is the only code that writes to the page, always as text. A library would need either a build step or a vendored copy.
