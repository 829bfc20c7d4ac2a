package launch

import (
	"fmt"
	"sync"

	"fenmark.example/fenmark/api/client"
)

// replicaClients calls single replicas. The group of a deployed cluster may grow, so it reads the profile again for an
// index that it lacks. It is safe for concurrent use.
type replicaClients struct {
	profilePath string
	mutex       sync.Mutex
	api         *client.Client
}

func openReplicaClients(profilePath string) (*replicaClients, error) {
	api, err := client.Open(profilePath)
	if err != nil {
		return nil, err
	}
	return &replicaClients{profilePath: profilePath, api: api}, nil
}

func (c *replicaClients) getReplica(index int) (*client.Replica, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasReplica(index) {
		api, err := client.Open(c.profilePath)
		if err != nil {
			return nil, err
		}
		if index >= api.ReplicaCount() || api.Replica(index).IsRemoved() {
			return nil, fmt.Errorf("%s does not list replica %d", c.profilePath, index)
		}
		c.api.Close()
		c.api = api
	}
	return c.api.Replica(index), nil
}

func (c *replicaClients) hasReplica(index int) bool {
	return index < c.api.ReplicaCount() && !c.api.Replica(index).IsRemoved()
}

func (c *replicaClients) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.api.Close()
}
