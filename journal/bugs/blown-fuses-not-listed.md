# Blown fuses were missing from the outages

**Found by** testers (models) on real processes, and by `fenmark fuzz` where the test is a regression case.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A fuse blew at a close by hand, which was marked later. | The candidates were fixed at the examination. | A closed mark adds the fuses behind it to a search that is still open. | `TestClosedMarkAddsTheFusesBehindItToAnEarlierIncident` |
| With no indicator, only a fuse of the most loaded phase was listed. | The sag needed a drop in the highest phase's current. | A sag that no feeder of the source explains lists the laterals with fewer than three phases. | `TestBlownFuseOfALighterPhaseIsListed` |
| A fuse blew together with a trip further up. | Any trip on the supply path explained the passage. | If the nearest protection did not trip, and a lasting supply follows within 30 s, it is an incident. | `fuse-blows-at-fuse-saving-trip`, `fuse-blows-before-upstream-trip` |
| A segment between a blown recloser and a silent switch was shown live. | Only a dead sensor of its own zone cast doubt. | A dead segment across a silent, closed switch does too. | `blown-recloser-before-silent-switch` |
| After a restart, a zone whose controllers were silent was shown live for 6 s. | A controller that was never heard counted as a sensor. | It does not. | `TestRestartKeepsAnUnheardZoneListed` |

**Cost.** A replica that has just started lists every zone as `unobserved` until it hears one of its controllers. A recloser that fails to trip on a temporary fault, or a silent feeder's fault beside a breaker with no indicator, can raise a false fuse alarm.

**Still open.** Two fuses that share one flag. [A lost sag](shared-sag-unlists-blown-fuse.md) is now repeated.
