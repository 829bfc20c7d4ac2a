// Command readbench measures a cluster's reads, and its replicas' start, with many open outages.
//
//	readbench prepare DIRECTORY              simulates a storm, and writes a cluster whose log begins with its end
//	readbench measure DIRECTORY REPLICA      runs a copy of that cluster with the program REPLICA, and reads from it
//	readbench flood PROFILE...               sends a running cluster the largest requests, from one viewer a profile
package main

import (
	"flag"
	"fmt"
	"os"
	"time"
)

var (
	tileFeederCount  = flag.Int("feeders", 500, "prepare: ordinary feeders to simulate, with one permanent fault for each")
	tileCount        = flag.Int("copies", 50, "prepare: copies of those feeders and their outages")
	losesSources     = flag.Bool("lose-sources", false, "prepare: keep the storm's lost sources, which stop closing")
	consoleCount     = flag.Int("consoles", 200, "measure: open consoles")
	queriesPerS      = flag.Int("queries-per-s", 1000, "measure: switch-state queries of one feeder")
	profileDirectory = flag.String("profiles", "", "measure: save each replica's CPU and heap profiles under load in this directory")
	emptiesReplica   = flag.Bool("empty-replica", true, "measure: end with the start of a follower on an empty disk")
	duration         = flag.Duration("duration", 15*time.Second, "time under load")
)

func main() {
	flag.Parse()
	switch command, arguments := flag.Arg(0), flag.Args()[min(1, flag.NArg()):]; {
	case command == "prepare" && len(arguments) == 1:
		prepareCluster(arguments[0])
	case command == "measure" && len(arguments) == 2:
		measureCluster(arguments[0], arguments[1])
	case command == "flood" && len(arguments) > 0:
		floodCluster(arguments)
	default:
		fmt.Fprintln(os.Stderr, "usage: readbench [FLAGS] prepare DIRECTORY | measure DIRECTORY REPLICA | flood PROFILE...")
		os.Exit(2)
	}
}

// checkError panics, so that the deferred calls stop the replicas.
func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	checkError(err)
	return value
}
