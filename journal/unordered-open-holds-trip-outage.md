# An open that cannot be dated holds a trip's outage (open)

- **Found by** `fenmark fuzz`, in 2 of 10,000 seeds that all drew a switching procedure.
- **Symptom.** A fuse blows, and 0.6 s later a crew opens a switch upstream, while there is no leader. The segments behind the fuse are held too, so a healthy one stays dead until its release.
- **Cause.** From the logs, not traced further: the reports arrive 15 s late, the cabinet clocks cannot order the two losses, and the fuse cannot report.
- **Not fixed.** The sag at one loss and none at the other would separate them, but a neighbouring feeder's fault gives the same picture. A hold that is too wide is safe.
- **Test.** The regression case of the same name, which is expected to fail.
