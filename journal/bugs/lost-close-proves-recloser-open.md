# A close that the log had lost left a closed recloser counted as open

Found by `fuzz`, with seed 310021367. Two old disks lost the entries of a recloser's trip and close. While it was silent, its neighbours reported that outage again, and admission counted it as open. All closing was stopped at the time.

**Cause.** An ended outage proved a remote switch open, since the log showed no later close.

**Fix.** It proves nothing if that side is live again, and the switch is its only known supply.

**Cost.** A silent recloser that is open counts as possibly closed while an unreported close by hand supplies its load side.

**Test.** The regression case of this name in `internal/check/fuzz`.
