package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/util/enumname"
)

// remoteFlags are common to the commands that call a running cluster.
type remoteFlags struct {
	Profile string        `required:"" env:"FENMARK_PROFILE" placeholder:"FILE" help:"Client profile: addresses, certificate authority and token."`
	Timeout time.Duration `default:"15s" help:"How long to retry."`
	JSON    bool          `name:"json" help:"Print the API's response as JSON."`
}

// useClient calls use with a client and a context that ends at the timeout.
func (f *remoteFlags) useClient(ctx context.Context, use func(context.Context, *client.Client) error) error {
	c, err := client.Open(f.Profile)
	if err != nil {
		return usageError("%w", err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	return classifyAPIError(use(ctx, c))
}

// classifyAPIError gives exit status 2 to the errors that the caller must correct.
func classifyAPIError(err error) error {
	if next := client.GetRefusal(err).GetNextAction(); next != nil {
		err = fmt.Errorf("%w\n%s", err, formatNextAction(next))
	}
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeUnauthenticated, connect.CodePermissionDenied:
		return usageError("%w", err)
	default:
		return err
	}
}

var jsonOptions = protojson.MarshalOptions{EmitDefaultValues: true}

// printResponse prints response as JSON, or else calls printText, whose
// tab-separated columns it aligns.
func (f *remoteFlags) printResponse(console *Console, response proto.Message, printText func(io.Writer)) error {
	if !f.JSON {
		return printTable(console, printText)
	}
	data, err := jsonOptions.Marshal(response)
	if err != nil {
		return err
	}
	return console.printJSON(json.RawMessage(data))
}

func printTable(console *Console, printRows func(io.Writer)) error {
	table := tabwriter.NewWriter(console.Out, 0, 0, 2, ' ', 0)
	printRows(table)
	return table.Flush()
}

// printRow escapes control characters, so that users' text cannot forge a row
// or drive the terminal.
func printRow(table io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
		if strings.ContainsFunc(texts[i], func(r rune) bool { return !strconv.IsPrint(r) }) {
			texts[i] = strconv.Quote(texts[i])
		}
	}
	fmt.Fprintln(table, strings.Join(texts, "\t"))
}

func formatEnum(value fmt.Stringer) string { return enumname.FormatKeyword(value.String()) }

func formatTime(unixMS int64) string { return time.UnixMilli(unixMS).Format(time.DateTime) }

// runQuery sends request and prints the response.
func runQuery[Response proto.Message](ctx context.Context, console *Console, flags *remoteFlags, request proto.Message, printText func(io.Writer, Response)) error {
	return flags.useClient(ctx, func(ctx context.Context, c *client.Client) error {
		response, err := c.Call(ctx, request)
		if err != nil {
			return err
		}
		return flags.printResponse(console, response, func(table io.Writer) { printText(table, response.(Response)) })
	})
}

// writeFlags are common to the commands that change a running cluster.
type writeFlags struct {
	remoteFlags
	DryRun         bool   `help:"Check the write and change nothing."`
	Reason         string `placeholder:"TEXT" help:"Text for the audit log."`
	IdempotencyKey string `placeholder:"KEY" help:"Repeating the command with the same key does not repeat the write."`
}

func (f *writeFlags) buildOptions() *fenmarkv1.WriteOptions {
	return &fenmarkv1.WriteOptions{IdempotencyKey: f.IdempotencyKey, DryRun: f.DryRun, Reason: f.Reason}
}

func sendWrite(ctx context.Context, c *client.Client, request supervisor.WriteRequest) (*fenmarkv1.WriteResponse, error) {
	message, err := c.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	return message.(*fenmarkv1.WriteResponse), nil
}

func (f *writeFlags) runWrite(ctx context.Context, console *Console, request supervisor.WriteRequest) error {
	return f.useClient(ctx, func(ctx context.Context, c *client.Client) error {
		response, err := sendWrite(ctx, c, request)
		if err != nil {
			return err
		}
		return f.printAcceptance(console, response)
	})
}

func (f *writeFlags) printAcceptance(console *Console, response *fenmarkv1.WriteResponse) error {
	outcome := fmt.Sprintf("committed at version %d", response.Version)
	if f.DryRun {
		outcome = "dry run: the write would be accepted. Nothing has changed, and its effect is a prediction"
	} else if response.Id != 0 {
		outcome += fmt.Sprintf(" with id %d", response.Id)
	}
	return f.printOutcome(console, response, outcome)
}

func (f *writeFlags) printOutcome(console *Console, response *fenmarkv1.WriteResponse, outcome string) error {
	return f.printResponse(console, response, func(output io.Writer) {
		fmt.Fprintln(output, outcome)
		printEffects(output, response.Effects)
		for _, bus := range response.UnclearedBuses {
			printRow(output, fmt.Sprintf("warning: the report may not clear %s, where a fault could be newer than the report. Have the crew check it, and report again.", bus))
		}
	})
}

func printEffects(output io.Writer, effects []*fenmarkv1.Effect) {
	for _, effect := range effects {
		if effect.Warning {
			printRow(output, "warning: "+effect.Text)
		} else {
			printRow(output, effect.Text)
		}
	}
}
