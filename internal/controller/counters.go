package controller

import "fenmark.example/fenmark/internal/fieldlink"

type counter int

const (
	reports counter = iota
	statusesSent
	eventRetries
	downlinksOfOldTerm
	termSkipsRefused
	commandsAccepted
	commandsDuplicated
	commandsOfOldEpoch
	commandsOfOtherBoot
	grantsRejected
	grantOpens
	datagramsForwarded
	forwardsDropped
	peerReportsSent
	peerReportsStale
	corruptRecords
	foreignRecords
	failedWrites
	counterCount
)

var counterNames = [counterCount]string{
	reports:             "reports",
	statusesSent:        "statuses_sent",
	eventRetries:        "event_retries",
	downlinksOfOldTerm:  "downlinks_of_old_term",
	termSkipsRefused:    "term_skips_refused",
	commandsAccepted:    "commands_accepted",
	commandsDuplicated:  "commands_duplicated",
	commandsOfOldEpoch:  "commands_of_old_epoch",
	commandsOfOtherBoot: "commands_of_other_boot",
	grantsRejected:      "grants_rejected",
	grantOpens:          "grant_opens",
	datagramsForwarded:  "datagrams_forwarded",
	forwardsDropped:     "forwards_dropped",
	peerReportsSent:     "peer_reports_sent",
	peerReportsStale:    "peer_reports_stale",
	corruptRecords:      "corrupt_records",
	foreignRecords:      "foreign_records",
	failedWrites:        "failed_writes",
}

type counters struct {
	values  [counterCount]uint64
	results [fieldlink.ResultCount]uint64
	drops   map[string]uint64
}

func (c *counters) add(which counter) { c.values[which]++ }

func (c *counters) countDrop(err error) {
	if c.drops == nil {
		c.drops = map[string]uint64{}
	}
	c.drops[fieldlink.NameError(err)]++
}

// Counters returns this boot's counters by name.
func (c *Controller) Counters() map[string]uint64 {
	values := map[string]uint64{}
	for which, name := range counterNames {
		values[name] = c.counters.values[which]
	}
	for result := fieldlink.ResultDone; result < fieldlink.ResultCount; result++ {
		values["commands_"+result.String()] = c.counters.results[result]
	}
	for reason, count := range c.counters.drops {
		values["dropped_"+reason] = count
	}
	return values
}
