# A transfer interrupted load that it could not supply again

**Cause.** A tester (a model) found this on real processes. The check before a transfer allowed for a silent recloser in the moved load, but not for a silent sectionalizer.
No count can clear the outage beyond either, so with no line test neither close was admitted, and 4 MW stayed dead for five minutes.

**Fix.** The check covers every silent controller whose switch may be closed. That left a second case, of a segment whose only controller is at a silent open tie, so it covers those too.

**Test.** The regression cases `transfer-strands-load-behind-silent-sectionalizer` and `transfer-strands-load-sensed-by-silent-tie`.
