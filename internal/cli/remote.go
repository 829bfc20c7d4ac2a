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
	"fenmark.example/fenmark/internal/enumname"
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

func (f *writeFlags) runWrite(ctx context.Context, console *Console, request proto.Message) error {
	return runQuery(ctx, console, &f.remoteFlags, request, func(output io.Writer, response *fenmarkv1.WriteResponse) {
		switch {
		case f.DryRun:
			fmt.Fprintln(output, "dry run: the write would be accepted")
		case response.Id != 0:
			fmt.Fprintf(output, "committed at version %d with id %d\n", response.Version, response.Id)
		default:
			fmt.Fprintf(output, "committed at version %d\n", response.Version)
		}
	})
}
