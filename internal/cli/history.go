package cli

import (
	"cmp"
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
	return c.useClient(ctx, func(timeout context.Context, cluster *client.Client) error {
		request := &fenmarkv1.ListEventsRequest{
			Incident: c.Incident, Feeder: c.Feeder, WritesOnly: c.Audit, Limit: c.Limit, BeforeVersion: c.Before, Filter: c.Filter,
		}
		if c.Output != "" {
			return c.exportEvents(ctx, console, cluster, request)
		}
		response, err := cluster.ListEvents(timeout, request)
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

// exportEvents applies c.Timeout to each page, since the history has no size limit.
func (c *listHistoryCommand) exportEvents(ctx context.Context, console *Console, cluster *client.Client, request *fenmarkv1.ListEventsRequest) error {
	var document []byte
	var gaps []*fenmarkv1.HistoryGap
	for request.Csv, request.Limit = true, exportPageSize; ; {
		timeout, cancel := context.WithTimeout(ctx, c.Timeout)
		page, err := cluster.ListEvents(timeout, request)
		if cancel(); err != nil {
			return err
		}
		if document != nil {
			_, page.Csv, _ = strings.Cut(page.Csv, "\n") // Each page begins with the column names.
		}
		document, gaps = append(document, page.Csv...), appendPageGaps(gaps, request.BeforeVersion, page)
		if request.BeforeVersion = page.NextBeforeVersion; request.BeforeVersion == 0 {
			printGaps(console, gaps)
			return writeOutputFile("--output", c.Output, document)
		}
	}
}

// appendPageGaps adds the gaps among the versions that page spans. A gap elsewhere may be filled before its own page is read.
func appendPageGaps(gaps []*fenmarkv1.HistoryGap, beforeVersion uint64, page *fenmarkv1.ListEventsResponse) []*fenmarkv1.HistoryGap {
	return append(gaps, slices.DeleteFunc(page.Gaps, func(gap *fenmarkv1.HistoryGap) bool {
		return gap.LastVersion < page.NextBeforeVersion || beforeVersion != 0 && gap.FirstVersion >= beforeVersion
	})...)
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
		if gap.OpenEnded {
			fmt.Fprintf(console.Err, "warning: the replica cannot prove its view, so the history may lack every version from %d on\n", gap.FirstVersion)
			continue
		}
		fmt.Fprintf(console.Err, "warning: the history lacks versions %d to %d, before %s\n", gap.FirstVersion, gap.LastVersion, formatTime(gap.ToUnixMs))
	}
}

type followHistoryCommand struct {
	remoteFlags
	After *uint64 `placeholder:"VERSION" help:"Start after this version instead of now."`
	// advancedAt is when a stream last passed a version, and failureCount the number of streams that have ended since.
	advancedAt   time.Time
	failureCount int
	logIdentity  string
}

// Run resumes on another replica whenever a stream breaks or stalls. It fails once none has advanced for the timeout.
func (c *followHistoryCommand) Run(ctx context.Context, console *Console) error {
	err := c.useClient(ctx, func(_ context.Context, cluster *client.Client) error {
		c.advancedAt = time.Now()
		for index := -1; ; time.Sleep(followRetryDelay) {
			timeout, cancel := context.WithTimeout(ctx, c.Timeout)
			_, err := cluster.GetOverview(timeout, &fenmarkv1.GetOverviewRequest{})
			if cancel(); err != nil {
				return err // No replica with a fresh view accepted the token within the timeout.
			}
			if index < 0 {
				index = cluster.LastReplica()
			}
			streamErr, printErr := c.printStream(ctx, console, cluster.Replica(index))
			if printErr != nil {
				return printErr
			}
			if c.failureCount++; c.failureCount > cluster.ReplicaCount() && time.Since(c.advancedAt) > c.Timeout {
				return fmt.Errorf("no replica streams the history; the last was replica %d: %w", index, streamErr)
			}
			index = (index + 1) % cluster.ReplicaCount()
		}
	})
	if ctx.Err() == nil {
		return err
	}
	return nil // An interruption is the normal end.
}

const followRetryDelay = 100 * time.Millisecond

// streamTimeout exceeds the 5 s within which a leader logs an entry. A stream whose
// version stands still for that long comes from a replica outside the majority.
const streamTimeout = 8 * time.Second

// printStream prints one stream until it ends.
func (c *followHistoryCommand) printStream(ctx context.Context, console *Console, replica *client.Replica) (streamErr, printErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(streamTimeout, cancel)
	defer watchdog.Stop()
	stream, err :=
		replica.WatchEvents(ctx, &fenmarkv1.WatchEventsRequest{AfterVersion: c.After, LogIdentity: c.logIdentity})
	if err != nil {
		return err, nil
	}
	for stream.Receive() {
		response := stream.Msg()
		if c.After == nil || response.Version != *c.After {
			watchdog.Reset(streamTimeout)
			c.advancedAt, c.failureCount = time.Now(), 0
		}
		hadIdentity := c.logIdentity != ""
		c.After, c.logIdentity = &response.Version, response.LogIdentity
		if lost := response.Withdrawn; lost != nil && !hadIdentity {
			fmt.Fprintf(console.Err, "warning: the log may have reused versions %d to %d, so their events follow\n",
				lost.FirstVersion, lost.LastVersion)
		} else if lost != nil {
			fmt.Fprintf(console.Err, "warning: the log has lost versions %d to %d, and gives them to other events\n",
				lost.FirstVersion, lost.LastVersion)
		}
		if response.Gap != nil {
			printGaps(console, []*fenmarkv1.HistoryGap{response.Gap})
		}
		for _, event := range response.Events {
			if err := c.printResponse(console, event, func(table io.Writer) { printEvent(table, event) }); err != nil {
				return nil, err
			}
		}
	}
	return cmp.Or(stream.Err(), io.ErrUnexpectedEOF), nil
}
