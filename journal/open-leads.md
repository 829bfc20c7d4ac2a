# Suspected bugs that nobody has reproduced or refuted

Testers and reviewers (models) noted these. Each is from the code, unless it says that it was seen.

## Switching and fault location

- A failed close of a transfer for an outage starts no pause before the next transfer.

## Replicas and the field

- A replica starts from the first model, so its `config.json` must still name a gateway for a substation that was removed since.
- A witness whose disk fails, but which answers, is never replaced. With three substations, one of them with under three controllers, one collector can block the recovery quorum.
- `findFallbackGateway` compares silence, not delay, with `maxUsefulDelay`, so commands can take a gateway that delivers them expired.
- With one substation, a leader whose datagrams are delayed may never hand over.
- A gateway never forgets a controller that moves to another substation. Nothing checks that `--neighbours` is set. A disk that hangs at boot stops a controller.
- Seen: one whole list of 99,000 tags held the event loop for 184 ms on a busy machine. A model change over a 10 Mbit/s link with a 64 KB queue took 46 s.

## Answers and administration

- Copying a replica's `manifest.json` into an older cluster directory may fail after a rotation of the authority or of the administrator's token.

## Checks

- Failing `fuzz` seeds with late or stranded load and no case yet: 7300082, 7300615 and 7300907 at `a04d2af`; 7310065 and 7310113 at `39099cd`.
