// Command fenmark-controller runs the field controller of one switch, or of many.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/controller/host"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/exitstatus"
	"fenmark.example/fenmark/internal/util/input"
	"fenmark.example/fenmark/internal/util/posix"
)

// singleGCPercent lowers the heap size that first triggers a collection from
// 4 MiB to 200 KiB, in a process that hosts one controller.
const singleGCPercent = 5

func main() {
	config := host.Config{Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))}
	keyFile := flag.String("keys", "", "key `file`: one line for each controller, with its switch index and its key (required)")
	flag.Func("gateway", "`IP:port` of the radio or gateway that carries all datagrams; with two, separated by a comma, each datagram goes to both (required)", func(list string) (err error) {
		config.Gateways, err = parseGateways(list)
		return err
	})
	flag.StringVar(&config.SwitchSocket, "switch", "", "`path` of the Unix socket of the switch (required)")
	flag.StringVar(&config.StateDirectory, "state", "", "`directory` for each controller's state file (required)")
	config.ReplicaCount = 3
	flag.Var((*input.DecimalFlag)(&config.ReplicaCount), "replicas", "`number` of supervisor replicas")
	senseMS := flag.Float64("sense-ms", 40, "the longest delay, in `milliseconds`, with which a switch senses a change")
	isControlled := flag.Bool("control", false, "take stop, start, pause and resume commands from the socket on standard input, and exit when it closes")
	flag.Parse()
	if *keyFile == "" || config.Gateways == nil || config.SwitchSocket == "" || config.StateDirectory == "" || flag.NArg() > 0 {
		exitstatus.ExitOnError(exitstatus.BadInput, errors.New("expected --keys, --gateway, --switch and --state, and no other arguments; see --help"))
	}
	if config.ReplicaCount < 1 || config.ReplicaCount > fieldlink.MaxReplicas {
		exitstatus.ExitOnError(exitstatus.BadInput, fmt.Errorf("--replicas is %d, expected 1 to %d", config.ReplicaCount, fieldlink.MaxReplicas))
	}
	if !(*senseMS >= 0 && *senseMS <= switchio.MaxSenseMS) {
		exitstatus.ExitOnError(exitstatus.BadInput,
			fmt.Errorf("--sense-ms is %g, expected 0 to %d", *senseMS, switchio.MaxSenseMS))
	}
	config.SenseTime = time.Duration(*senseMS * float64(time.Millisecond))
	var err error
	config.Controllers, err = host.LoadKeyFile(*keyFile)
	exitstatus.ExitOnError(exitstatus.BadInput, err)
	if len(config.Controllers) == 1 {
		debug.SetGCPercent(singleGCPercent)
	}
	exitstatus.ExitOnError(exitstatus.Failure, runHost(config, *isControlled))
}

func runHost(config host.Config, isControlled bool) error {
	h, err := host.Start(config)
	if err != nil {
		return err
	}
	controlEnded := make(chan error)
	if isControlled {
		stream, err := posix.Inherit(0)
		if err != nil {
			return err
		}
		go func() { controlEnded <- h.ServeControl(stream) }()
	}
	select {
	case err = <-h.Failed():
	case err = <-controlEnded:
	}
	return err
}

func parseGateways(list string) (gateways []netip.AddrPort, err error) {
	for text := range strings.SplitSeq(list, ",") {
		address, err := netip.ParseAddrPort(strings.TrimSpace(text))
		if err != nil {
			return nil, err
		}
		gateways = append(gateways, address)
	}
	return gateways, nil
}
