package controller

import (
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

type counter int

const (
	reports counter = iota
	statusesSent
	eventRetries
	heartbeatRetries
	downlinksOfOldTerm
	commandsAccepted
	commandsDuplicated
	commandsOfOldEpoch
	commandsOfOtherBoot
	grantsRejected
	grantOpens
	sectionalizingOpens
	peerReportsSent
	peerReportsStale
	corruptRecords
	failedWrites
	counterCount
)

var counterNames = [counterCount]string{
	reports:             "reports",
	statusesSent:        "statuses_sent",
	eventRetries:        "event_retries",
	heartbeatRetries:    "heartbeat_retries",
	downlinksOfOldTerm:  "downlinks_of_old_term",
	commandsAccepted:    "commands_accepted",
	commandsDuplicated:  "commands_duplicated",
	commandsOfOldEpoch:  "commands_of_old_epoch",
	commandsOfOtherBoot: "commands_of_other_boot",
	grantsRejected:      "grants_rejected",
	grantOpens:          "grant_opens",
	sectionalizingOpens: "sectionalizing_opens",
	peerReportsSent:     "peer_reports_sent",
	peerReportsStale:    "peer_reports_stale",
	corruptRecords:      "corrupt_records",
	failedWrites:        "failed_writes",
}

var resultNames = [...]string{
	fieldpb.Result_RESULT_DONE:             "commands_done",
	fieldpb.Result_RESULT_EXPIRED:          "commands_expired",
	fieldpb.Result_RESULT_LOCAL:            "commands_refused_local",
	fieldpb.Result_RESULT_NO_MOTION:        "commands_no_motion",
	fieldpb.Result_RESULT_LIVE:             "commands_refused_live",
	fieldpb.Result_RESULT_LINE_TEST_FAILED: "commands_line_test_failed",
	fieldpb.Result_RESULT_DEAD:             "commands_refused_dead",
	fieldpb.Result_RESULT_DISK_FAILED:      "commands_refused_disk",
}

type counters struct {
	values  [counterCount]uint64
	results [len(resultNames)]uint64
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
	for result, name := range resultNames {
		if name != "" {
			values[name] = c.counters.results[result]
		}
	}
	for reason, count := range c.counters.drops {
		values["dropped_"+reason] = count
	}
	return values
}
