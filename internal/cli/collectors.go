package cli

import (
	"fmt"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// warnOfOverloadedCollectors names the substations that have more controllers than a collector of kbitS can carry.
func (c *Console) warnOfOverloadedCollectors(model *grid.Model, kbitS float64) {
	const maxListedCount = 8
	capacity, overloadedCount := fieldlink.GetCollectorCapacity(kbitS), 0
	for _, substation := range model.Substations {
		controllerCount := 0
		for _, index := range substation.Switches {
			if model.Switches[index].Remote {
				controllerCount++
			}
		}
		if controllerCount <= capacity {
			continue
		}
		if overloadedCount++; overloadedCount <= maxListedCount {
			fmt.Fprintf(c.Err, "warning: substation %q has %d controllers, but a collector of %g kbit/s carries %d; "+
				"faults are still restored, but queries will often answer unknown\n", substation.ID, controllerCount, kbitS, capacity)
		}
	}
	if overloadedCount > maxListedCount {
		fmt.Fprintf(c.Err, "warning: %d more substations have over %d controllers\n", overloadedCount-maxListedCount, capacity)
	}
}
