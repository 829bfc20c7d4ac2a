package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

func init() {
	register("outages", "List a running cluster's dead segments, and report their repair.", &outagesCommand{})
}

type outagesCommand struct {
	List           listOutagesCommand    `cmd:"" default:"withargs" help:"Print each segment that is dead or may be, and why."`
	Repair         repairCommand         `cmd:"" help:"Report that a segment holds no fault any more."`
	Probe          probeCommand          `cmd:"" help:"Line-test an isolated segment once, in case its fault was temporary."`
	ReleaseHold    releaseHoldCommand    `cmd:"" help:"Hand held segments back to automatic restoration."`
	ReturnToNormal returnToNormalCommand `cmd:"" help:"Return a feeder's switches to their normal positions."`
}

const (
	// outagePageSize is the longest page that waits for no whole list.
	outagePageSize = 2000
	// maxReadAge is what the API promises of one answer.
	maxReadAge = 5 * time.Second
)

type listOutagesCommand struct {
	remoteFlags
	Limit     uint32 `placeholder:"N" help:"Print one page of about this many rows. It holds whole feeders."`
	PageToken string `placeholder:"TOKEN" help:"Start where an earlier page ended."`
}

func (c *listOutagesCommand) Run(ctx context.Context, console *Console) error {
	// The timeout applies to each page.
	return c.useClient(ctx, func(_ context.Context, cluster *client.Client) error {
		readPage := func(token string) (*fenmarkv1.ListOutagesResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, c.Timeout)
			defer cancel()
			request := &fenmarkv1.ListOutagesRequest{PageSize: cmp.Or(c.Limit, outagePageSize), PageToken: token}
			return cluster.ListOutages(ctx, request)
		}
		startedAt := time.Now()
		var list *fenmarkv1.ListOutagesResponse
		var pageCount int
		var err error
		if c.Limit == 0 {
			list, pageCount, err = readOutagePages(readPage, c.PageToken)
		} else {
			list, err = readPage(c.PageToken)
		}
		if err != nil {
			return err
		}
		if elapsed := time.Since(startedAt); pageCount > 1 && elapsed > maxReadAge {
			fmt.Fprintf(console.Err, "warning: reading the list took %.0f s, so its first rows are that old\n",
				elapsed.Seconds())
		}
		return c.printResponse(console, list, func(table io.Writer) { printOutages(table, list) })
	})
}

func printOutages(table io.Writer, response *fenmarkv1.ListOutagesResponse) {
	printRow(table, "SEGMENT", "FEEDER", "KW", "CUSTOMERS", "SINCE", "CAUSE", "DETAIL")
	for _, segment := range response.Segments {
		since := "unknown"
		if segment.DeadSinceUnixMs != 0 {
			since = formatTime(segment.DeadSinceUnixMs)
		}
		printRow(table, segment.Id, segment.Feeder, fmt.Sprintf("%.0f", segment.Kw), segment.Customers, since, segment.Cause, segment.Detail)
		for _, tie := range segment.RejectedTies {
			printRow(table, "", "", "", "", "", "", tie)
		}
		switch {
		case segment.DeadSinceUnixMs == 0: // Its detail says that it may be live.
		case segment.MayBeLive:
			printRow(table, "", "", "", "", "", "", "warning: it "+advice.UnsensedSupplyWarning)
		case segment.Unknown:
			printRow(table, "", "", "", "", "", "", "warning: no controller reports its voltage, so it is only last known to be dead, or inferred to be")
		}
		if segment.Held && segment.Cause != "held" {
			printRow(table, "", "", "", "", "", "", "it is also held")
		}
		if segment.NextAction != nil {
			printRow(table, "", "", "", "", "", "", formatNextAction(segment.NextAction))
		}
	}
	for _, lost := range response.LostSources {
		printRow(table, "source "+lost.Source, "", "", "", formatTime(lost.SinceUnixMs),
			advice.CauseSourceLost, lost.Text)
		printRow(table, "", "", "", "", "", "", formatNextAction(lost.NextAction))
	}
	for _, incident := range response.LateralIncidents {
		customers := fmt.Sprintf("%d-%d", incident.MinCustomers, incident.MaxCustomers)
		printRow(table, fmt.Sprint("incident ", incident.Id), incident.Feeder, "", customers,
			formatTime(incident.SinceUnixMs),
			advice.CausePossibleTrip, incident.Text)
		printRow(table, "", "", "", "", "", "", formatNextAction(incident.NextAction))
	}
	if response.NextPageToken != "" {
		fmt.Fprintf(table, "more feeders follow: --page-token %s\n", response.NextPageToken)
	}
}

type segmentWriteFlags struct {
	writeFlags
	Bus string `arg:"" help:"Any bus of the segment."`
}

type repairCommand struct {
	segmentWriteFlags
	occurredFlag
	Found          bool     `xor:"finding" help:"The crew found and repaired a fault in the bus's segment, and patrolled its zone up to the fuses."`
	NothingFound   bool     `xor:"finding" help:"The crew patrolled the bus's zone up to the fuses, and found no fault. The laterals stay suspect."`
	Laterals       bool     `help:"The crew patrolled the whole zone, with every lateral."`
	Also           []string `placeholder:"BUS" sep:"none" help:"Report this segment too, for a fault that may lie in one of several; repeatable."`
	Incident       uint64   `placeholder:"ID" help:"The incident that the crew worked on. The report is refused if the segment is dead in another one."`
	ReturnToNormal bool     `help:"Also return the feeder to its normal state."`
}

func (c *repairCommand) Run(ctx context.Context, console *Console) error {
	request := &fenmarkv1.ReportRepairRequest{
		Options: c.buildOptions(), Bus: c.Bus, MoreBuses: c.Also, Incident: c.Incident, ReturnToNormal: c.ReturnToNormal,
		OccurredUnixMs: c.getOccurredUnixMS(),
	}
	if c.Found {
		request.Finding = fenmarkv1.ReportRepairRequest_FINDING_FOUND
	} else if c.NothingFound {
		request.Finding = fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND
	}
	if c.Laterals {
		request.Extent = fenmarkv1.ReportRepairRequest_EXTENT_ZONE
	} else if c.Found || c.NothingFound {
		request.Extent = fenmarkv1.ReportRepairRequest_EXTENT_TO_FUSES
	}
	return c.runWrite(ctx, console, request)
}

type probeCommand struct{ segmentWriteFlags }

func (c *probeCommand) Run(ctx context.Context, console *Console) error {
	return c.runWrite(ctx, console, &fenmarkv1.ProbeSegmentRequest{Options: c.buildOptions(), Bus: c.Bus})
}

type releaseHoldCommand struct{ segmentWriteFlags }

func (c *releaseHoldCommand) Run(ctx context.Context, console *Console) error {
	return c.runWrite(ctx, console, &fenmarkv1.ReleaseHoldRequest{Options: c.buildOptions(), Bus: c.Bus})
}

type returnToNormalCommand struct {
	writeFlags
	Feeder   string `arg:"" optional:"" help:"The feeder's id."`
	Source   string `placeholder:"ID" help:"Return every feeder of this source instead."`
	Withdraw bool   `help:"End the feeder's pending return instead."`
}

func (c *returnToNormalCommand) Run(ctx context.Context, console *Console) error {
	if (c.Feeder == "") == (c.Source == "") {
		return usageError("give either a feeder or --source")
	}
	return c.runWrite(ctx, console, &fenmarkv1.ReturnToNormalRequest{
		Options: c.buildOptions(), Feeder: c.Feeder, Source: c.Source, Withdraw: c.Withdraw,
	})
}
