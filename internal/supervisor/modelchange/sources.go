package modelchange

import (
	"fenmark.example/fenmark/internal/grid"
)

// convertSources keeps each source's loss under its id. A source with a new id
// inherits the loss of its bus, since only a reading ends one.
func (c *conversion) convertSources() {
	for _, record := range c.Entry.Segments {
		record.SourceLoss, record.SourceLostMs = nil, 0
	}
	for i := range c.next.Sources {
		source := &c.next.Sources[i]
		if earlier := c.findEarlierSource(source); earlier != grid.None {
			record, logged := c.Entry.Segments[source.Segment], c.current.Segment(c.base.Sources[earlier].Segment)
			record.SourceLoss, record.SourceLostMs = logged.SourceLoss.CloneVT(), logged.SourceLostMs
		}
	}
}

func (c *conversion) findEarlierSource(source *grid.Source) grid.SourceIndex {
	if earlier, exists := c.base.SourceByID[source.ID]; exists {
		return earlier
	}
	for _, predecessor := range c.predecessors[source.Segment] {
		if earlier := c.base.Segments[predecessor].Source; earlier != grid.None {
			return earlier
		}
	}
	return grid.None
}

// checkAllowances refuses a model that lacks a source with an allowance. A renamed source would lose that unnoticed.
func (c *conversion) checkAllowances() {
	for _, allowance := range c.current.Policy().Allowances {
		if _, exists := c.next.SourceByID[allowance.Source]; allowance.Source != "" && !exists {
			c.addObstacle("source %q has a load allowance, and the new model lacks it; clear the allowance first",
				allowance.Source)
		}
	}
}
