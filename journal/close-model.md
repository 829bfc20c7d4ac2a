# Sizing the model of the close protocol

## Problem

`spec/close.pml` must be searched exhaustively in CI, in under two minutes. Three commands are the least that exercise a transfer of the
backup (close, open, close).

## Options

Spin searched about 300,000 states a second on one core.

| model | 2 commands | 3 commands |
| --- | --- | --- |
| both ties have clocks; commands may use a delayed stamp; an outdated status stays in the network, flagged | stopped after 8 million states | stopped after 7 million |
| only tie 0 has a clock; stamps are fresh | 1.7 million | stopped after 13 million |
| and an outdated status is discarded, since the leader would ignore it | not run | 17.2 million, about 60 s |

The last row is the model. Its cost is asymmetry: the two ties never expire commands in the same run.

## What failed

- Breadth-first search for the shortest counterexamples ran out of its 4 GiB on one variant, and needed 10.6 million states on another. Depth-first search
  with two commands finds each in under 320,000 states; the one that needs three commands takes 780,000.
- Spin 6.5.2 allocated over 100 GB while reading an early version, in which inlines were passed arguments named like their parameters.
  Renaming them cured it. `check.sh` now bounds its memory.

## The close that waits for supply

`close.pml` already had 17 million states, so the wait, its cancellation and the extrapolated stamp got a model of their own, `wait.pml`, with 22 million.
It has one switch, whose two sides gain and lose voltage freely. That covers every outcome of a chain's earlier closes without modelling the chain.
Each of its six safeguards has a counterexample with one command. It does not check that admission is right for each outcome; the randomized simulation does.
