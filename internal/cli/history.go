package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func init() {
	register("history", "Print a running cluster's events: an incident's timeline, the audit log, or a live stream.", &historyCommand{})
}

type historyCommand struct {
	List   listHistoryCommand   `cmd:"" default:"withargs" help:"Print the newest events, oldest first."`
	Follow followHistoryCommand `cmd:"" help:"Print each new event until interrupted."`
}

type listHistoryCommand struct {
	remoteFlags
	Incident uint64 `xor:"topic" placeholder:"ID" help:"Only this incident's timeline."`
	Feeder   string `xor:"topic" placeholder:"ID" help:"Only this feeder's events."`
	Audit    bool   `xor:"topic" help:"Only operators' writes."`
	Limit    int32  `default:"200" help:"Number of events, up to 10000."`
	Before   uint64 `placeholder:"VERSION" help:"Only events with a lower version."`
	Filter   string `placeholder:"WORDS" help:"Only events whose text or reason has all these words, such as a person, a switch or 'tag 17'."`
	Output   string `short:"o" placeholder:"FILE" help:"Write every matching event to this CSV file, newest first, whatever --limit is."`
}

func (c *listHistoryCommand) Run(ctx context.Context, console *Console) error {
	return c.useClient(ctx, func(ctx context.Context, cluster *client.Client) error {
		request := &fenmarkv1.ListEventsRequest{
			Incident: c.Incident, Feeder: c.Feeder, WritesOnly: c.Audit, Limit: c.Limit, BeforeVersion: c.Before, Filter: c.Filter,
		}
		if c.Output != "" {
			return c.exportEvents(ctx, console, cluster, request)
		}
		response, err := cluster.ListEvents(ctx, request)
		if err != nil {
			return err
		}
		printGaps(console, response.Gaps)
		if response.NextBeforeVersion != 0 {
			fmt.Fprintf(console.Err, "for older events, add --before %d\n", response.NextBeforeVersion)
		}
		return c.printResponse(console, response, func(table io.Writer) {
			printRow(table, "TIME", "VERSION", "INCIDENT", "FEEDER", "EVENT")
			for _, event := range slices.Backward(response.Events) {
				printEvent(table, event)
			}
		})
	})
}

const exportPageSize = 10_000

func (c *listHistoryCommand) exportEvents(ctx context.Context, console *Console, cluster *client.Client, request *fenmarkv1.ListEventsRequest) error {
	var document []byte
	for request.Csv, request.Limit = true, exportPageSize; ; {
		page, err := cluster.ListEvents(ctx, request)
		if err != nil {
			return err
		}
		if document != nil {
			_, page.Csv, _ = strings.Cut(page.Csv, "\n") // Each page begins with the column names.
		}
		document = append(document, page.Csv...)
		if request.BeforeVersion = page.NextBeforeVersion; request.BeforeVersion == 0 {
			printGaps(console, page.Gaps)
			return writeOutputFile("--output", c.Output, document)
		}
	}
}

func printEvent(table io.Writer, event *fenmarkv1.Event) {
	text := event.Text
	if strings.HasSuffix(text, " called "+event.Action) { // Earlier releases stored no sentence.
		text += " " + event.Request
	}
	if event.Reason != "" {
		text += ", reason: " + event.Reason
	}
	printRow(table, time.UnixMilli(event.UnixMs).Format(time.DateTime+".000"), event.Version, formatID(event.Incident), event.Feeder, text)
}

func formatID(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprint(id)
}

func printGaps(console *Console, gaps []*fenmarkv1.HistoryGap) {
	for _, gap := range gaps {
		fmt.Fprintf(console.Err, "warning: the history lacks versions %d to %d, before %s\n", gap.FirstVersion, gap.LastVersion, formatTime(gap.ToUnixMs))
	}
}

type followHistoryCommand struct {
	remoteFlags
	After *uint64 `placeholder:"VERSION" help:"Start after this version instead of now."`
}

// Run resumes on another replica whenever a stream breaks or stalls.
func (c *followHistoryCommand) Run(ctx context.Context, console *Console) error {
	for ctx.Err() == nil {
		if err := c.useClient(ctx, func(connectContext context.Context, cluster *client.Client) error {
			if _, err := cluster.GetOverview(connectContext, &fenmarkv1.GetOverviewRequest{}); err != nil {
				return err // No replica with a fresh view answered within the timeout.
			}
			return c.printStream(ctx, console, cluster)
		}); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// streamTimeout exceeds the 5 s within which a leader logs an entry. A stream whose
// version stands still for that long comes from a replica outside the majority.
const streamTimeout = 8 * time.Second

// printStream prints one stream until it ends. Only a failure to print is an error.
func (c *followHistoryCommand) printStream(ctx context.Context, console *Console, cluster *client.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(streamTimeout, cancel)
	defer watchdog.Stop()
	stream, err := cluster.WatchEvents(ctx, &fenmarkv1.WatchEventsRequest{AfterVersion: c.After})
	for err == nil && stream.Receive() {
		response := stream.Msg()
		if c.After == nil || response.Version > *c.After {
			watchdog.Reset(streamTimeout)
		}
		c.After = &response.Version
		if response.Gap != nil {
			printGaps(console, []*fenmarkv1.HistoryGap{response.Gap})
		}
		for _, event := range response.Events {
			if err := c.printResponse(console, event, func(table io.Writer) { printEvent(table, event) }); err != nil {
				return err
			}
		}
	}
	return nil
}
