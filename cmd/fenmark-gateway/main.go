// Command fenmark-gateway forwards field datagrams between radio collectors and the replicas.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"fenmark.example/fenmark/internal/gateway"
	"fenmark.example/fenmark/internal/util/exitstatus"
)

func main() {
	listen := flag.String("listen", "", "`HOST:PORT` to bind, as the replicas' configuration names it (required)")
	replicaList := flag.String("replicas", "", "each replica's field address as `HOST:PORT,...`, in the order of their indexes (required)")
	neighbourList := flag.String("neighbours", "", "the gateways, as `HOST:PORT,...`, of the other substations to which this one's feeders have ties")
	flag.Parse()
	if *listen == "" || *replicaList == "" || flag.NArg() > 0 {
		exitstatus.ExitOnError(exitstatus.BadInput, errors.New("expected --listen and --replicas, and no other arguments; see --help"))
	}
	if addresses, err := gateway.ResolveAddresses(*listen); len(addresses) != 1 {
		exitstatus.ExitOnError(exitstatus.BadInput, errors.Join(fmt.Errorf("--listen is %q, expected one HOST:PORT", *listen), err))
	}
	replicas, err := gateway.ParseReplicaNames(*replicaList)
	if err != nil {
		exitstatus.ExitOnError(exitstatus.BadInput, fmt.Errorf("--replicas: %w", err))
	}
	var neighbours []*gateway.Name
	if *neighbourList != "" {
		if neighbours, err = gateway.ParseNames(*neighbourList); err != nil {
			exitstatus.ExitOnError(exitstatus.BadInput, fmt.Errorf("--neighbours: %w", err))
		}
	}
	socket, address, err := gateway.Listen(*listen)
	exitstatus.ExitOnError(exitstatus.Failure, err)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	logger := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	logger.Info("gateway started", "address", address.String(), "replicas", *replicaList, "neighbours", *neighbourList)
	gateway.Run(ctx, socket, replicas, neighbours, logger)
}
