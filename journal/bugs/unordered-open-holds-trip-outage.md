# A person's open held the outage of an earlier trip

Found by `fenmark fuzz`, in 2 of 10,000 seeds that all drew a switching procedure. A fuse blew, and 0.6 s later a crew opened a switch upstream, while there was no leader.
The segments behind the fuse were held too, so a healthy one stayed dead until its release.

**Cause.** The new leader judged the first statuses that it received. Those bound each cabinet's clock from one side only, so the two losses could not be ordered, and the hold was logged for good.
The next round trip, 0.3 s later, ordered them.

**Fix.** If a switch between the open and the loss may have tripped unreported, the hold waits until the switches in contact have answered this leader.
Meanwhile the outage is unexplained, which automation does not restore either. If the losses still cannot be ordered, the hold applies.

**Cost.** Such an outage shows as `unproved` for one round trip before it shows as `held`.

**Test.** The regression case of the same name, which passes 200 seeds under both conditions.
