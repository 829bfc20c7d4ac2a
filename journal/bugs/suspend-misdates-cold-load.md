# A suspend of the replicas shortened or ended a cold load

Found by `fenmark fuzz`, in seeds 770029228 and 600189218. Statuses that were queued during the suspend seemed fresh afterwards.

- One of them bounded an outage of 13 s at 3 s, the delay of the close included, so a close put 7,033 kVA on a source of 7,000. The earlier guard looked only for a jump of log time within the present term, and a new leader had taken over.
- In the other, log time ended a cold load about 2 s early. The likely path is a time anchor that took a cabinet reading from such a status, so that the next leader added the suspend again.

**Fix.** A status has an age only if a peer has checked the clock since the stamp that dates it. One with no age enters no anchor, and bounds no outage, which then has the highest cold load.

**Tests.** The cases `suspend-undates-queued-status` and `suspend-advances-log-time-twice` in `internal/check/fuzz`.
