# Closes that wait at their switch

## Problem

A close starts only with supply on one side. If each close of a chain waits for the read-back of the one before, every link costs a radio round trip on top of its 420 ms, and is one more chance to lose a datagram.

## Design

A close whose supply is itself being closed is released at once, and starts when its switch senses voltage. It keeps its expiry, so a chain is released only about four closes ahead, and not at all behind a 4 s mechanism.
Admission counts the earlier closes as closed, and any other outcome leaves a subtree of that state. A waiting close whose supply has failed is withdrawn.

## Measurements

Commit 1908c9a turns it off with `PLAN_WAIT=0`. `fenmark bench leader-kill --mode simulate --runs 12 --seed 301 --feeders 500 --faults 133 --tail 6s`, about 10,700 samples:

| | p50 | p99 | over 2 s | mean of the slowest 3% | operations a fault |
| --- | --- | --- | --- | --- | --- |
| each close waits for a read-back | 0.825 | 2.42 | 2.22% | 2.35 | 5.54 |
| **closes wait at their switches** | 0.826 | 2.20 | 1.66% | 2.20 | 5.54 |

Not built: a transfer's close that waits for its load side to go dead. It would save one round trip of `transfer_s`, but a trip of that load would start it too, onto the fault.
