package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/grid"
)

func init() {
	register("init", "Create a new cluster's keys, configuration and first state.", &initCommand{})
}

type initCommand struct {
	Dir        string            `required:"" env:"FENMARK_CLUSTER" placeholder:"DIR" help:"The cluster directory to create."`
	Network    string            `required:"" placeholder:"FILE" help:"The network file."`
	Replica    []string          `placeholder:"HOST:PORT" help:"Each replica's API address. Its peer and field ports are the next two. Default: three replicas, or one for each --site, on free loopback ports."`
	Site       []string          `placeholder:"NAME" help:"Each replica's site, in order."`
	Voter      *int              `placeholder:"INDEX" help:"The replica that only votes, and holds no field key."`
	Gateway    string            `placeholder:"HOST:PORT" help:"The UDP address of the gateway, or of two with a comma between them."`
	Substation map[string]string `placeholder:"ID=HOST:PORT" help:"The gateway, or the two gateways, of one substation, instead of --gateway."`
	CloseMS    float64           `name:"close-ms" default:"400" help:"The longest time that a switch takes to close."`
	SenseMS    float64           `name:"sense-ms" default:"40" help:"The longest delay with which a switch senses a change."`
	LifetimeS  float64           `name:"command-lifetime-s" placeholder:"2" help:"2 to 10; above the slowest radio round trip."`
}

func (c *initCommand) Run(_ context.Context, console *Console) error {
	if c.Gateway == "" && len(c.Substation) == 0 {
		return usageError("give --gateway, or --substation for every substation")
	}
	model, err := grid.Load(c.Network)
	if err != nil {
		return err
	}
	spec := cluster.Spec{Model: model, Gateway: c.Gateway, Gateways: c.Substation, Settings: cluster.DefaultSettings()}
	spec.Settings.CloseMS, spec.Settings.SenseMS = c.CloseMS, c.SenseMS
	spec.Settings.CommandLifetimeS = c.LifetimeS
	spec.Sites, spec.Voter = c.Site, c.Voter
	for _, address := range c.Replica {
		endpoints, err := parseEndpoints("--replica", address)
		if err != nil {
			return err
		}
		spec.Replicas = append(spec.Replicas, cluster.ReplicaSpec{Listen: endpoints})
	}
	for len(c.Replica) == 0 && len(spec.Replicas) < cmp.Or(len(c.Site), 3) {
		reservation, err := cluster.ReserveEndpoints("127.0.0.1")
		if err != nil {
			return err
		}
		defer reservation.Close()
		spec.Replicas = append(spec.Replicas, cluster.ReplicaSpec{Listen: reservation.Endpoints})
	}
	directory, err := cluster.Initialize(c.Dir, spec)
	if err != nil {
		return err
	}
	for index := range spec.Replicas {
		printReplicaDirectory(console, directory, index)
	}
	printPlacement(console, directory.Manifest)
	_, err = fmt.Fprintf(console.Out, "administrator profile: %s\n", directory.ProfilePath(cluster.AdminName))
	return err
}

func parseEndpoints(flag, address string) (cluster.Endpoints, error) {
	host, portText, _ := net.SplitHostPort(strings.TrimSpace(address)) // both are empty on an error
	port, err := strconv.Atoi(portText)
	if err != nil || host == "" || port < 1 || port > 65533 {
		return cluster.Endpoints{}, usageError("%s is %q, expected HOST:PORT with a port from 1 to 65533", flag, address)
	}
	return cluster.NewEndpoints(host, port), nil
}

func printReplicaDirectory(console *Console, directory *cluster.Directory, index int) {
	endpoints := directory.Manifest.Replicas[index].Endpoints
	fmt.Fprintf(console.Out, "replica %d: %s (api %s, peer %s, field %s)\n",
		index, directory.ReplicaDirectory(index), endpoints.API, endpoints.Peer, endpoints.Field)
}
