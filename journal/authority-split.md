# How to split authority between the supervisor and the field

## Problem

Isolation should not wait for a radio round trip or a supervisor majority, and two restorations must never count on the same spare capacity.

## What utilities do

The table summarizes vendors' and utilities' public descriptions. The speeds are their own claims, which this project has not measured.

| Style | Example | Decided locally | Decided centrally | Stated speed |
| --- | --- | --- | --- | --- |
| Central model | Oracle NMS, Survalent | Trip, reclose, lockout | Location and the whole switching sheet, after polling | First control after about 25 s with Oracle's defaults |
| Regional | SEL | Protection | Topology logic for a group of feeders | None found |
| Peer to peer | S&C IntelliTeam, as at EPB Chattanooga | Isolation and restoration, by teams around each segment | Only whether restoration is allowed | A few seconds on fibre |
| Loop scheme | ABB RER620 | Everything, from voltage loss and timers | Nothing | About 10 s |

## Choice

A central scheme knows the spare capacity and every abnormal switch, and pays for that with polling. A peer scheme is fast, but cannot see that two
outages need the same backup. Peers therefore isolate, and the supervisor closes; [close-release](close-release.md) measures the alternatives.

Fenmark is stricter than these schemes in three ways. Nothing recloses by itself, whereas reclosers and loop schemes in the field close onto faults on purpose.
Every close is checked against transformer ratings and voltage as well as feeder ratings. With no supervisor majority, faults are still isolated, but restoration waits.
