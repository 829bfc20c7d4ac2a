package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/runreport"
)

func init() {
	register("report", "Write the storm report of a running cluster, or of a run's trace.", &reportCommand{})
}

type reportCommand struct {
	Cluster clusterReportCommand `cmd:"" default:"withargs" help:"Print a period's figures from the cluster's history, or write its report."`
	Trace   traceReportCommand   `cmd:"" help:"Write report.html and report.csv into a run's output directory."`
}

type clusterReportCommand struct {
	remoteFlags
	From   timeValue     `placeholder:"TIME" xor:"start" help:"Start of the period, such as 2027-01-08 or '2027-01-08 06:00' in local time, or 2027-01-08T06:00:00Z."`
	Last   time.Duration `placeholder:"DURATION" xor:"start" help:"Length of the period (default: 24h)."`
	To     timeValue     `placeholder:"TIME" help:"End of the period (default: now)."`
	Output string        `short:"o" placeholder:"FILE" help:"Write the report to a .html or .csv file."`
}

// timeValue is a flag in RFC 3339, or in local time as the commands print it.
type timeValue struct{ value time.Time }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *timeValue) UnmarshalText(text []byte) (err error) {
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", time.DateOnly} {
		if t.value, err = time.ParseInLocation(layout, string(text), time.Local); err == nil {
			return nil
		}
	}
	return fmt.Errorf("time is %q, expected YYYY-MM-DD, 'YYYY-MM-DD HH:MM[:SS]' or RFC 3339", text)
}

var reportFormats = map[string]fenmarkv1.GetReportRequest_Format{".html": fenmarkv1.GetReportRequest_FORMAT_HTML, ".csv": fenmarkv1.GetReportRequest_FORMAT_CSV}

func (c *clusterReportCommand) Run(ctx context.Context, console *Console) error {
	request := &fenmarkv1.GetReportRequest{Format: reportFormats[strings.ToLower(filepath.Ext(c.Output))]}
	if c.Output != "" && request.Format == fenmarkv1.GetReportRequest_FORMAT_UNSPECIFIED {
		return usageError("--output is %q, expected a name that ends in .html or .csv", c.Output)
	}
	if !c.To.value.IsZero() {
		if request.ToUnixMs = c.To.value.UnixMilli(); request.ToUnixMs <= 0 {
			return usageError("--to is %s, expected a time after 1970-01-01T00:00:00Z", c.To.value.Format(time.RFC3339))
		}
	}
	if !c.From.value.IsZero() {
		request.FromUnixMs = c.From.value.UnixMilli()
	} else if c.Last != 0 && request.ToUnixMs != 0 {
		request.FromUnixMs = c.To.value.Add(-c.Last).UnixMilli()
	} else {
		request.DurationMs = c.Last.Milliseconds() // The period ends by the cluster's clock, not by this machine's.
	}
	return c.useClient(ctx, func(ctx context.Context, cluster *client.Client) error {
		response, err := cluster.GetReport(ctx, request)
		if err != nil {
			return err
		}
		if c.Output != "" {
			if err := writeOutputFile("--output", c.Output, []byte(response.Document)); err != nil {
				return err
			}
			response.Document = ""
		}
		printGaps(console, response.Gaps)
		return c.printResponse(console, response, func(table io.Writer) {
			fmt.Fprintf(table, "incidents\t%d\npeak customers out\t%d\n", response.IncidentCount, response.PeakCustomersOut)
			fmt.Fprintf(table, "customer-minutes\t%.0f\ncustomer-minutes avoided\t%.0f\n", response.CustomerMinutes, response.CustomerMinutesAvoided)
			fmt.Fprintf(table, "SAIDI\t%.3f min\nSAIFI\t%.4f\nCAIDI\t%.1f min\n", response.SaidiMinutes, response.Saifi, response.CaidiMinutes)
			fmt.Fprintf(table, "momentary interruptions\t%d\nMAIFI\t%.4f\n", response.MomentaryCustomers, response.Maifi)
			fmt.Fprintf(table, "customers already out at the start\t%d\n", response.CarriedCustomers)
			if count := response.UnidentifiedFuseCount; count > 0 {
				fmt.Fprintf(table, "possible blown fuses, not identified or counted\t%d\n", count)
			}
		})
	})
}

type traceReportCommand struct {
	Directory string `arg:"" name:"dir" help:"A directory with network.json and trace.jsonl."`
}

func (c *traceReportCommand) Run(context.Context, *Console) error {
	model, err := grid.Load(filepath.Join(c.Directory, runfile.NetworkFileName))
	if err != nil {
		return err
	}
	return writeRunReport(c.Directory, model)
}

// writeRunReport writes the report of the trace in directory beside it.
func writeRunReport(directory string, model *grid.Model) error {
	path := filepath.Join(directory, trace.FileName)
	records, err := trace.ReadFile(path)
	if err != nil {
		return usageError("%s: %w", path, err)
	}
	return runreport.WriteFiles(directory, model, records)
}
