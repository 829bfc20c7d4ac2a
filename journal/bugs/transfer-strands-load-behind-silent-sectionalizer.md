# A transfer interrupted load that it could not supply again

**Cause.** A tester (a model) found this on real processes. The check before a transfer allowed for a silent recloser in the moved load, but not for a silent sectionalizer.
No count can clear the outage beyond either, so with no line test neither close was admitted, and 4 MW stayed dead for five minutes.

**Fix.** The check covers every silent controller whose switch may be closed. The tester saw a similar case beside a silent open tie, which was not examined.

**Test.** The regression case `transfer-strands-load-behind-silent-sectionalizer`.
