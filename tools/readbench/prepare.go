package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/diskstore"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const replicaCount = 3

// mirror follows the simulated log.
type mirror struct{ *state.State }

func (m mirror) NewObserver() replica.Observer               { return m }
func (m mirror) ObserveSnapshot(*grid.Model, uint64, []byte) {}
func (m mirror) ObserveProgress(replica.Progress)            {}

func (m mirror) ObserveEntry(_ *grid.Model, _ uint64, data []byte) {
	if len(data) > 0 {
		m.Apply(0, requireValue(state.Decode(data)))
	}
}

// simulateStorm returns the state after a hurricane's permanent faults.
func simulateStorm() *state.State {
	const switchesPerFeeder = 42
	model := requireValue(requireValue(generate.Network(generate.NetworkOptions{
		Family: generate.FamilyOrdinary, FeederCount: *tileFeederCount, SwitchCount: switchesPerFeeder * *tileFeederCount,
		Seed: 1,
	})).Build())
	options := generate.GetWeatherOptions(generate.KindHurricane)
	options.FaultCount, options.Duration, options.Tail = *tileFeederCount, 90*time.Second, 90*time.Second
	options.ReplicaCount, options.ReplicaFailureCount, options.QueriesPerS = 1, 0, 1
	storm := requireValue(generate.Storm(model, options))
	storm.Events = slices.DeleteFunc(storm.Events, func(event scenario.Event) bool {
		return event.ClearsAfter > 0 || !*losesSources && event.Type == scenario.SourceLoss
	})
	logged := mirror{state.New(model, 0)}
	requireValue(virtual.Run(context.Background(), model, storm, virtual.Options{Seed: 1, Observers: logged}))
	return logged.State
}

func prepareCluster(path string) {
	tile := simulateStorm()
	network, data := tile.Model.Network(), requireValue(tile.EncodeSnapshot(1))
	whole := requireValue(state.Decode(data))
	for copyIndex := 1; copyIndex < *tileCount; copyIndex++ {
		prefix := fmt.Sprint("c", copyIndex)
		appendNetwork(network, tile.Model.Network(), prefix)
		appendState(whole, requireValue(state.Decode(data)), tile.Model, copyIndex, prefix)
	}
	model := requireValue(network.Build())
	whole.LastId, whole.ModelDigest = whole.LastId*uint64(*tileCount), model.GetDigest()
	// No controller runs. At this bandwidth a heartbeat takes minutes, so for that long none is shown as silent.
	spec := cluster.Spec{Model: model, Settings: cluster.DefaultSettings()}
	spec.Settings.CollectorKbitS = 1
	for range replicaCount {
		reservation := requireValue(cluster.ReserveEndpoints("127.0.0.1"))
		spec.Replicas = append(spec.Replicas, cluster.ReplicaSpec{Listen: reservation.Endpoints})
	}
	spec.Gateway = requireValue(cluster.ReserveEndpoints("127.0.0.1")).Field
	directory, restoredAt := requireValue(cluster.Initialize(path, spec)), time.Now()
	snapshot := replication.Snapshot{Index: 1, Term: 1, Data: requireValue(whole.MarshalVT())}
	for index := range replicaCount {
		checkError(os.RemoveAll(directory.DataDirectory(index)))
		store := requireValue(diskstore.Open(directory.DataDirectory(index), nil))
		checkError(replication.InitializeFromSnapshot(store, replicaCount, snapshot, restoredAt))
		checkError(store.Close())
	}
	fmt.Printf("%d feeders, %d dead segments, %d lateral incidents, a snapshot of %d MB\n", len(model.Feeders),
		*tileCount*tile.CountDeadSegments(), len(whole.LateralIncidents), len(snapshot.Data)/1e6)
}

func addPrefix(prefix string, ids ...*string) {
	for _, id := range ids {
		if *id != "" {
			*id = prefix + *id
		}
	}
}

func appendNetwork(whole, part *grid.Network, prefix string) {
	for _, r := range part.Sources {
		addPrefix(prefix, &r.ID, &r.Bus, &r.Substation)
		whole.Sources = append(whole.Sources, r)
	}
	for _, r := range part.Feeders {
		addPrefix(prefix, &r.ID, &r.Breaker)
		whole.Feeders = append(whole.Feeders, r)
	}
	for _, r := range part.Buses {
		addPrefix(prefix, &r.ID)
		whole.Buses = append(whole.Buses, r)
	}
	for _, r := range part.Lines {
		addPrefix(prefix, &r.ID, &r.From, &r.To)
		whole.Lines = append(whole.Lines, r)
	}
	for _, r := range part.Switches {
		addPrefix(prefix, &r.ID, &r.From, &r.To)
		whole.Switches = append(whole.Switches, r)
	}
}

func addOffset(offset int32, lists ...[]int32) {
	for _, indexes := range lists {
		for i := range indexes {
			indexes[i] += offset
		}
	}
}

// appendState adds the records of part, a snapshot for model, as those of the copy with that index.
func appendState(whole, part *statepb.Entry, model *grid.Model, copyIndex int, prefix string) {
	switchOffset, segmentOffset := int32(copyIndex*len(model.Switches)), int32(copyIndex*len(model.Segments))
	renumberIDs := func(ids ...*uint64) {
		for _, id := range ids {
			*id += min(*id, 1) * uint64(copyIndex) * part.LastId
		}
	}
	for _, r := range part.Switches {
		r.Index += switchOffset
		addOffset(segmentOffset, r.TripZone, r.Pending.GetEnergizes())
		if addPrefix(prefix, &r.SuppliedFeeder); r.Pending != nil {
			renumberIDs(&r.Pending.Plan)
		}
		for i := range r.RecloseBlock.GetHolderIds() {
			renumberIDs(&r.RecloseBlock.HolderIds[i])
		}
	}
	for _, r := range part.Observations {
		r.Switch += switchOffset
	}
	for _, r := range part.Segments {
		r.Index += segmentOffset
		addOffset(switchOffset, r.Restriction.GetTrippers())
		if renumberIDs(&r.Incident, &r.PreviousIncident); r.SourceLoss != nil {
			renumberIDs(&r.SourceLoss.Incident)
		}
		if r.LastInterruption != nil {
			renumberIDs(&r.LastInterruption.Incident)
		}
	}
	for _, r := range part.Feeders {
		r.Index += int32(copyIndex * len(model.Feeders))
		for i := range r.DisplacedFeeders {
			addPrefix(prefix, &r.DisplacedFeeders[i])
		}
	}
	for _, r := range part.Plans {
		renumberIDs(&r.Id, &r.Incident)
		addOffset(segmentOffset, r.Segments, r.Pickups, r.ApprovedPickups)
		addPrefix(prefix, &r.FeederId)
		for _, step := range r.Steps {
			step.Switch += switchOffset
		}
	}
	for _, r := range part.FailedTests {
		r.Switch += switchOffset
		renumberIDs(&r.Id)
		addOffset(segmentOffset, r.Segments, r.Certain, r.Passed, r.Command.GetEnergizes())
	}
	for _, r := range part.LateralIncidents {
		renumberIDs(&r.Id)
		for _, candidate := range r.Candidates {
			candidate.Switch += switchOffset
			addOffset(segmentOffset, candidate.Segments)
		}
	}
	whole.Switches, whole.Segments = append(whole.Switches, part.Switches...), append(whole.Segments, part.Segments...)
	whole.Feeders, whole.Plans = append(whole.Feeders, part.Feeders...), append(whole.Plans, part.Plans...)
	whole.Observations = append(whole.Observations, part.Observations...)
	whole.FailedTests = append(whole.FailedTests, part.FailedTests...)
	whole.LateralIncidents = append(whole.LateralIncidents, part.LateralIncidents...)
}
