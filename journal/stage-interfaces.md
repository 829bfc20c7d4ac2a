# Interfaces between the leader's stages and the term

**Problem.** Each stage of `execute` embedded `*term.Term`, so it could call any of about 85 methods, directly or through a `LoadView`. Five of the seven stages had no tests of their own.

**Measurement.** The stages called 11 (`blocking`), 12 (`judge`), 18 (`feeders`), 23 (`request`), 33 (`release`, `restore`) and 40 (`observe`) of those methods, and read 11 to 23 fields.

| option | result |
| --- | --- |
| Interfaces by role, such as time, topology and load | Not built. By those lists, most stages need most roles. |
| `Term` embeds a struct of its fields | It worked, but broke every literal of `Term` in tests. |
| `Term` is a defined type of `Data`, and each stage lists its methods | Kept. |

Three simulated blackouts on 150 feeders and one hurricane on 10 had identical traces before and after. The blackouts took 15.4, 13.7 and 16.4 s of CPU against 13.5, 13.9 and 16.8, on a loaded machine.

The three widest interfaces are explicit, but not narrow, and all stages still share the fields. Narrowing them needs a division of the draft.

The tests moved to the stage that each covers, and their fixture to `internal/check/leadertest`. They still run a whole replica, and 17 files that span stages stay in `execute`.
