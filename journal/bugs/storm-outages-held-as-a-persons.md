# A storm's outages were held as a person's

- **Found by** sorting the violations of promise 6 in full-size storms ([hurricane](../hurricane.md#the-causes-in-full-size-storms)). No person moves a switch in those.
- **Symptom.** Healthy load stayed `held` or `unproved` for the rest of the run, in two of four `grid-loss` runs, one of four derechos and three of 16 hurricanes.

| cause | fix | test |
| --- | --- | --- |
| The proof that only a manual switch can have cut a supply asked the supplying controllers that are closed *now* for a record of that moment. Once those records were compacted and a later plan had opened the switches, it asked nobody, and succeeded. | A switch that may have been closed then is asked too. | `TestSecondLossOfASourceHoldsNoLoadThatIsDeadSinceTheFirst` |
| The first trip of a sequence was still unexplained at the second. A segment with no sensor then stayed out of each later outage, so the zone beyond it seemed cut off by its manual switch. | That outage has ended once every sensed segment around it has had supply. | `TestLaterTripExplainsAnUnmeasuredSegmentOnlyIfTheRecloseSuppliedBothOfItsSides` |
| A backup tripped under a substation with no backhaul. Any sag might have come from another feeder there, so four losses in 22 s explained nothing. | A measured sag within a trip time of the start of a supply is a trip, unless another fault is reported. | `TestSagAfterARecloseExplainsAnOutageUnderASilentSource` |

**Safety.** The first fix turns a hold into an unexplained outage, which also needs a release, or leaves an explained one as it was. In the second, a person's open would have left one side dead.
The third is wrong only if an unmarked open coincides with both a close and a fault that no controller reports. Promise 8 exempts an open that cannot be told from a trip.

**Limit.** A single loss under a silent substation still needs a release, as after a recloser that tests the line.
