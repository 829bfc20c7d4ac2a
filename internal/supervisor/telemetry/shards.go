package telemetry

import "fenmark.example/fenmark/internal/grid"

// A shard is a set of substations. Calls that concern switches of different shards may run concurrently.
// Shards depend on the model alone, so the number of cores changes no result.
const (
	switchesPerShard = 8192
	maxShardCount    = 16
	// StatusesPerWorker is the least number of statuses or messages that repays waking a worker.
	StatusesPerWorker = 256
)

// assignShards returns the shard of each switch. Neighbouring substations are in different ones, since a storm is local.
func assignShards(model *grid.Model) (shards []uint8, shardCount int) {
	shards, shardCount = make([]uint8, len(model.Switches)), min(1+len(model.Switches)/switchesPerShard, maxShardCount)
	for sw := range shards {
		shards[sw] = uint8(int(model.Switches[sw].Substation) % shardCount)
	}
	return shards, shardCount
}

// GetShard returns the shard of sw, which is below ShardCount.
func (t *Table) GetShard(sw grid.SwitchIndex) int { return int(t.shards[sw]) }
