# Gateways with a second address forward peer datagrams in a loop

Found by a tester (a model) on real processes.

**Steps.** Give two tied substations two gateways each, and run their controllers. Bind each gateway to `0.0.0.0`, and name the other substation's pair in `--neighbours`
by an address that is not the source of their packets, such as `127.0.0.2`. Restart the gateways, so that they know no controller for a moment.

**Seen.** With 11 controllers, the four gateways used three cores for the rest of the run, and `status` showed no problem. Faults were still isolated in time.
It does not happen with the neighbours named as `127.0.0.1`.

**Likely cause.** `routeDatagram` recognizes a forwarded datagram only by its source address. From any other address it learns the neighbour as the controller's own,
and forwards the datagram again. Nothing marks a forwarded datagram or counts its hops.

**Open.** `TestForwardedDatagramFromASecondAddressIsNotForwardedAgain` in `internal/gateway`.
