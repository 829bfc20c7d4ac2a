// Package cli implements the fenmark command. Each subcommand has its own file
// and registers itself.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"fenmark.example/fenmark/internal/util/input"
)

// The exit statuses.
const (
	exitSuccess   = 0
	exitViolation = 1
	exitBadInput  = 2
	exitFailure   = 3
)

// Console receives a command's results (Out) and its diagnostics (Err).
type Console struct {
	Out, Err io.Writer
}

// errViolation gives exit status 1.
var errViolation = errors.New("a promise was violated")

// invalidUsage gives exit status 2.
type invalidUsage struct{ error }

func usageError(format string, arguments ...any) error {
	return invalidUsage{fmt.Errorf(format, arguments...)}
}

type registration struct {
	name, help  string
	commandType reflect.Type
}

var registrations []registration

// register adds a subcommand. command points to a kong struct that has, or
// whose nested commands have, a method Run(context.Context, *Console) error.
func register(name, help string, command any) {
	registrations = append(registrations, registration{name, help, reflect.TypeOf(command).Elem()})
}

// Run executes one command line and returns its exit status.
func Run(ctx context.Context, arguments []string, console *Console) int {
	err := executeCommand(ctx, arguments, console)
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintln(console.Err, "fenmark: "+strings.ReplaceAll(err.Error(), "\n", "\nfenmark: "))
	switch {
	case errors.As(err, new(*input.Error)), errors.As(err, new(invalidUsage)):
		return exitBadInput
	case errors.Is(err, errViolation):
		return exitViolation
	}
	return exitFailure
}

func executeCommand(ctx context.Context, arguments []string, console *Console) error {
	printedHelp := false
	options := []kong.Option{
		kong.Name("fenmark"),
		kong.Description("Fault location, isolation and service restoration for distribution feeders."),
		kong.Writers(console.Out, console.Err),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Exit(func(int) { printedHelp = true }),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(console),
	}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	compareNames := func(a, b registration) int { return strings.Compare(a.name, b.name) }
	for _, r := range slices.SortedFunc(slices.Values(registrations), compareNames) {
		options = append(options, kong.DynamicCommand(r.name, r.help, "", reflect.New(r.commandType).Interface()))
	}
	parser, err := kong.New(&struct{}{}, options...)
	if err != nil {
		return err
	}
	switch {
	case len(arguments) == 0:
		arguments = []string{"--help"}
	case arguments[0] == "help":
		arguments = append(slices.Clone(arguments[1:]), "--help")
	case arguments[0] == "--version":
		arguments = []string{"version"}
	}
	parsed, err := parser.Parse(arguments)
	if printedHelp {
		return nil
	}
	if err != nil {
		return usageError("%w (see --help)", err)
	}
	return parsed.Run()
}

// decodeDecimal parses an integer in base 10. Kong's own decoder takes a leading zero for octal.
func decodeDecimal(decoding *kong.DecodeContext, target reflect.Value) error {
	token, err := decoding.Scan.PopValue("integer")
	if err != nil {
		return err
	}
	text, bitCount := token.String(), target.Type().Bits()
	if target.CanInt() {
		var value int64
		value, err = strconv.ParseInt(text, 10, bitCount)
		target.SetInt(value)
	} else {
		var value uint64
		value, err = strconv.ParseUint(text, 10, bitCount)
		target.SetUint(value)
	}
	if err != nil {
		return fmt.Errorf("expected a decimal integer of type %v, but got %q", target.Kind(), text)
	}
	return nil
}

// printJSON writes value to the console's output as one line.
func (c *Console) printJSON(value any) error { return json.NewEncoder(c.Out).Encode(value) }
