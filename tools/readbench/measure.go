package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
)

const (
	startTimeout = 2 * time.Minute
	callTimeout  = 5 * time.Second
	pageSize     = 200
	// A whole list has the pages of `fenmark outages`.
	wholeListPageSize = 2000
	wholeListTimeout  = time.Minute
	// settlingTime lets a new leader review the open outages before the first read.
	settlingTime = 3 * time.Second
)

// runningCluster is a copy of a prepared cluster. Each replica may use 8 cores.
type runningCluster struct {
	*cluster.Directory
	program   string
	processes [replicaCount]*exec.Cmd
	api       *client.Client
	*samples
	provisionalCount int
}

func (c *runningCluster) startReplica(index int) {
	process := exec.Command(c.program, "--dir", c.ReplicaDirectory(index))
	process.Env = append(os.Environ(), "GOMAXPROCS=8")
	process.Stderr = requireValue(os.Create(filepath.Join(c.Path, fmt.Sprint(index, ".log"))))
	checkError(process.Start())
	c.processes[index] = process
}

func (c *runningCluster) stopReplica(index int) {
	if process := c.processes[index]; process != nil {
		_, _ = process.Process.Kill(), process.Wait()
	}
}

// waitUntilServing returns the leader's index. Its time is printed unless name is empty.
func (c *runningCluster) waitUntilServing(name string, indexes ...int) (leader int) {
	c.timeCall(name, startTimeout, func(ctx context.Context) error {
		for len(indexes) > 0 && ctx.Err() == nil {
			if status, _ := c.api.Replica(indexes[0]).GetStatus(ctx, &fenmarkv1.GetStatusRequest{}); status.GetServing() {
				leader, indexes = int(status.Leader), indexes[1:]
			}
			time.Sleep(50 * time.Millisecond)
		}
		return ctx.Err()
	})
	return max(leader, 0)
}

func measureCluster(preparedPath, program string) {
	path := requireValue(os.MkdirTemp("", "readbench-"))
	defer os.RemoveAll(path)
	checkError(exec.Command("cp", "-a", preparedPath+"/.", path).Run())
	c := &runningCluster{Directory: &cluster.Directory{Path: path}, program: program, samples: newSamples()}
	c.api = requireValue(client.Open(c.ProfilePath("admin")))
	for index := range replicaCount {
		c.startReplica(index)
		defer c.stopReplica(index)
	}
	c.timeCall("start, to the first answer", startTimeout, func(ctx context.Context) (err error) {
		for err = io.EOF; err != nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			_, err = c.api.Replica(0).GetStatus(ctx, &fenmarkv1.GetStatusRequest{})
		}
		return err
	})
	c.waitUntilServing("start, from then until all serve", 0, 1, 2)
	time.Sleep(settlingTime)
	c.timeCall("first overview", callTimeout, func(ctx context.Context) error {
		_, err := c.api.GetOverview(ctx, &fenmarkv1.GetOverviewRequest{})
		return err
	})
	printUse := watchReplicas(c.api)
	c.runLoad()
	printUse()
	fmt.Println(c.provisionalCount, "pages of repairs were provisional")
	c.timeCall("all pages of outages", wholeListTimeout, c.readAllOutages)
	if *emptiesReplica {
		follower := (c.waitUntilServing("", 0) + 1) % replicaCount
		c.stopReplica(follower)
		checkError(os.RemoveAll(c.DataDirectory(follower)))
		c.startReplica(follower)
		c.waitUntilServing("start of an empty replica", follower)
	}
	c.printTable()
}

func (c *runningCluster) readRepairs(ctx context.Context) error {
	response, err := c.api.ListRepairs(ctx, &fenmarkv1.ListRepairsRequest{Limit: pageSize})
	if response.GetProvisional() {
		c.provisionalCount++
	}
	return err
}

func (c *runningCluster) readAllOutages(ctx context.Context) error {
	for request := (&fenmarkv1.ListOutagesRequest{PageSize: wholeListPageSize}); ; {
		page, err := c.api.ListOutages(ctx, request)
		if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
			return err
		}
	}
}

// drawFeeder returns the id of a feeder that prepareCluster has written.
func drawFeeder() string {
	id := fmt.Sprint("f", 1+rand.IntN(*tileFeederCount))
	if copyIndex := rand.IntN(*tileCount); copyIndex > 0 {
		return fmt.Sprint("c", copyIndex, id)
	}
	return id
}

func (c *runningCluster) runLoad() {
	var group sync.WaitGroup
	defer group.Wait()
	leader := c.waitUntilServing("", 0)
	for index := range *consoleCount {
		group.Go(func() { c.runConsole(index%replicaCount, leader) })
	}
	for index := range replicaCount {
		if *profileDirectory != "" {
			group.Go(func() { c.saveProfile(index) })
		}
	}
	group.Go(c.openConsoles)
	const queryClientCount = 10
	for index := range queryClientCount {
		replica := requireValue(client.Open(c.ProfilePath("admin"))).Replica(index % replicaCount)
		group.Go(func() {
			repeatFor(queryClientCount*time.Second/time.Duration(*queriesPerS), func(int) {
				group.Go(func() {
					c.timeCall("query", callTimeout, func(ctx context.Context) error {
						_, err := replica.GetSwitchStates(ctx, &fenmarkv1.GetSwitchStatesRequest{Feeders: []string{drawFeeder()}})
						return err
					})
				})
			})
		})
	}
	repeatPage := func(name string, read func(context.Context) error) {
		group.Go(func() { repeatFor(330*time.Millisecond, func(int) { c.timeCall(name, callTimeout, read) }) })
	}
	repeatPage("page of repairs", c.readRepairs)
	repeatPage("page of alarms", func(ctx context.Context) error {
		_, err := c.api.GetOverview(ctx, &fenmarkv1.GetOverviewRequest{})
		return err
	})
	var token string
	repeatPage("page of outages", func(ctx context.Context) error {
		response, err := c.api.ListOutages(ctx, &fenmarkv1.ListOutagesRequest{PageSize: pageSize, PageToken: token})
		token = response.GetNextPageToken()
		return err
	})
	// Each tag changes a feeder, as the storm would.
	repeatFor(200*time.Millisecond, func(int) {
		c.timeCall("tag", callTimeout, func(ctx context.Context) error {
			_, err := c.api.PlaceTag(ctx, &fenmarkv1.PlaceTagRequest{Switch: drawFeeder() + "-s3"})
			return err
		})
	})
}

func (c *runningCluster) saveProfile(index int) {
	c.downloadProfile(index, fmt.Sprintf("profile?seconds=%.0f", duration.Seconds()), ".cpu")
	c.downloadProfile(index, "heap", ".heap")
}

func (c *runningCluster) downloadProfile(index int, query, extension string) {
	replica := c.api.Replica(index)
	url := replica.URL() + "/debug/pprof/" + query
	response := requireValue(replica.Do(requireValue(http.NewRequest(http.MethodGet, url, nil))))
	defer response.Body.Close()
	data := requireValue(io.ReadAll(response.Body))
	checkError(os.WriteFile(filepath.Join(*profileDirectory, fmt.Sprint(index, extension)), data, 0o600))
}

// runConsole streams the overview from one replica, and asks the leader for a feeder after each.
func (c *runningCluster) runConsole(replica, leader int) {
	// A deadline would reach the replica, which could then end the stream with an error just before it.
	ctx, cancel := context.WithCancel(context.Background())
	defer time.AfterFunc(*duration, cancel).Stop()
	defer cancel()
	time.Sleep(rand.N(time.Second))
	api, feeder := requireValue(client.Open(c.ProfilePath("admin"))), drawFeeder()
	defer api.Close()
	stream, err := api.Replica(replica).WatchOverview(ctx, &fenmarkv1.GetOverviewRequest{})
	for isOpen := err == nil; isOpen; {
		c.timeCall("gap between overviews", callTimeout, func(context.Context) error {
			if isOpen = stream.Receive(); ctx.Err() == nil {
				return stream.Err()
			}
			return nil
		})
		c.timeCall("feeder", callTimeout, func(ctx context.Context) error {
			_, err := api.Replica(leader).GetFeeder(ctx, &fenmarkv1.GetFeederRequest{Feeder: feeder})
			return err
		})
	}
}
