// Command fenmark-adapter connects a field controller to one switch that speaks DNP3.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/adapter"
	"fenmark.example/fenmark/internal/adapter/host"
	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/exitstatus"
	"fenmark.example/fenmark/internal/util/input"
)

const usage = `Usage:
  fenmark-adapter --map FILE --device ADDRESS --sense-ms N --switch PATH --state DIRECTORY [--read-only]
        Serves a DNP3 device to its controller.
  fenmark-adapter check --map FILE [--network FILE] [--device ADDRESS --sense-ms N [--test-select]]
        Compares the map with the network, and reads the device. It moves nothing.

`

// gcPercent keeps the heap near 1 MiB.
const gcPercent = 25

func main() {
	config := host.Config{Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	var files host.TLSFiles
	mapPath := flag.String("map", "", "point map `file` (required)")
	device := flag.String("device", "", "`address`: tcp://HOST:PORT, tls://HOST:PORT or serial:PATH?baud=RATE")
	senseMS := new(input.DecimalFlag)
	flag.Var(senseMS, "sense-ms", "the controller's and the supervisor's sense_ms, in `milliseconds`")
	flag.StringVar(&files.Certificate, "tls-cert", "", "the adapter's certificate `file`")
	flag.StringVar(&files.Key, "tls-key", "", "the adapter's key `file`")
	flag.StringVar(&files.Authority, "tls-ca", "", "`file` of the authority that signed the device's certificate")
	flag.Usage = func() {
		fmt.Fprint(flag.CommandLine.Output(), usage)
		flag.PrintDefaults()
	}
	arguments, networkPath, testsSelectTimeout := os.Args[1:], "", false
	isCheck := len(arguments) > 0 && arguments[0] == "check"
	if isCheck {
		arguments = arguments[1:]
		flag.StringVar(&networkPath, "network", "", "network `file` to compare the map with")
		flag.BoolVar(&testsSelectTimeout, "test-select", false, "test the select timeout with a late reset_fault")
	} else {
		flag.StringVar(&config.SwitchSocket, "switch", "", "`path` of the Unix socket to serve the controller on")
		flag.StringVar(&config.StateDirectory, "state", "", "`directory` for the state file")
		flag.BoolVar(&config.IsReadOnly, "read-only", false, "send no control; the switch shows as in local mode")
	}
	_ = flag.CommandLine.Parse(arguments) // It exits on an error.
	if *mapPath == "" || flag.NArg() > 0 ||
		!isCheck && (*device == "" || config.SwitchSocket == "" || config.StateDirectory == "") {
		exitstatus.ExitOnError(exitstatus.BadInput,
			errors.New("expected --map, --device, --sense-ms, --switch and --state, or check --map; see --help"))
	}

	var err error
	config.Map, err = pointmap.Load(*mapPath)
	exitstatus.ExitOnError(exitstatus.BadInput, err)
	if networkPath != "" {
		model, err := grid.Load(networkPath)
		exitstatus.ExitOnError(exitstatus.BadInput, err)
		exitstatus.ExitOnError(exitstatus.BadInput, config.Map.CheckModel(model))
		fmt.Printf("%s agrees with %s\n", *mapPath, networkPath)
	}
	if *device == "" {
		fmt.Printf("%s is valid; give --device to read the device\n", *mapPath)
		return
	}
	config.SenseTime = time.Duration(*senseMS) * time.Millisecond
	if least := adapter.GetMinSenseTime(config.Map, 0); *senseMS > switchio.MaxSenseMS ||
		!isCheck && config.SenseTime < least {
		exitstatus.ExitOnError(
			exitstatus.BadInput,
			fmt.Errorf("--sense-ms is %d, expected %d to %d for the report_ms of %s",
				*senseMS, least.Milliseconds(), switchio.MaxSenseMS, *mapPath),
		)
	}
	config.Dial, err = host.NewDialer(*device, files)
	exitstatus.ExitOnError(exitstatus.BadInput, err)
	if isCheck {
		exitstatus.ExitOnError(
			exitstatus.Failure,
			host.CheckDevice(os.Stdout, config.Dial, config.Map, config.SenseTime, testsSelectTimeout),
		)
		return
	}
	if gaps := config.Map.ListControlGaps(); gaps != nil && !config.IsReadOnly {
		config.Logger.Warn("the device is monitored only", "map_lacks", strings.Join(gaps, ", "))
	}
	debug.SetGCPercent(gcPercent)
	exitstatus.ExitOnError(exitstatus.Failure, host.Run(config))
}
