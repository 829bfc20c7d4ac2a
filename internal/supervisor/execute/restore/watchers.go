package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A change outside an area can permit a close into it: on its supply paths, or in the load of its backups. So an area
// beside a live segment watches the sources around it, and any change under one of them schedules a review.

// chooseWatchedSources has the area of d reviewed after the next change under a source that d may have read, and when
// the next cold load there ends.
func (r *Restorer) chooseWatchedSources(d *decision) {
	suppliers := d.findBackupSources()
	if d.isLimited && !d.isSearchPaused { // A transfer can move load to the neighbours of a backup.
		for _, source := range d.backups {
			suppliers = r.appendNeighbourSources(suppliers, source)
		}
	}
	// A change is noted at the normal source of its segment, which an earlier transfer may have replaced.
	sources := slices.Clone(suppliers)
	for _, source := range suppliers {
		for _, segment := range r.listSupplied(source) {
			if normal := r.getNormalSource(segment); !slices.Contains(sources, normal) {
				sources = append(sources, normal)
			}
		}
	}
	for _, segment := range d.area {
		sources = r.appendAdjacentSources(sources, segment)
	}
	d.watchedSources = sources
	for _, source := range sources {
		for _, feeder := range r.Model.Sources[source].Feeders {
			d.awaitColdLoadEnd(r.Model.Feeders[feeder].Segments)
		}
	}
}

// awaitColdLoadEnd has the area planned again when the next cold load of segments ends.
func (d *decision) awaitColdLoadEnd(segments []grid.SegmentIndex) {
	if end := d.FindColdLoadEnd(segments); end != term.NoDeadline {
		d.wakeAt = min(d.wakeAt, end+reviewInterval/2) // Those of one pickup end milliseconds apart.
	}
}

// listSupplied returns the segments outside the ordinary laterals that closed switches connect to source.
func (r *Restorer) listSupplied(source grid.SourceIndex) []grid.SegmentIndex {
	bus := r.Model.Sources[source].Segment
	var heads []grid.SegmentIndex // A walk does not pass through a source.
	for _, sw := range r.Model.Segments[bus].Switches {
		if r.Draft.IsClosed(sw) {
			heads = append(heads, r.Model.Switches[sw].Across(bus))
		}
	}
	return r.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return !r.Draft.Laterals.Contains(far) && r.Draft.IsClosed(sw)
	}, heads...).Segments
}

// appendNeighbourSources appends the normal and the present source of each segment that an open switch separates from
// those of source, unless sources has them.
func (r *Restorer) appendNeighbourSources(sources []grid.SourceIndex, source grid.SourceIndex) []grid.SourceIndex {
	for _, segment := range r.listSupplied(source) {
		sources = r.appendAdjacentSources(sources, segment)
		for _, sw := range r.Draft.Laterals.ListOuterSwitches(r.Model, segment) {
			if far := r.Model.Switches[sw].Across(segment); !r.Draft.IsClosed(sw) && !r.Draft.IsDead(far) {
				if present := r.FindSource(far); present != grid.None && !slices.Contains(sources, present) {
					sources = append(sources, present)
				}
			}
		}
	}
	return sources
}

// appendAdjacentSources appends the normal sources of segment and of its neighbours, unless sources has them.
func (r *Restorer) appendAdjacentSources(sources []grid.SourceIndex, segment grid.SegmentIndex) []grid.SourceIndex {
	for _, sw := range r.Model.Segments[segment].Switches {
		for _, side := range r.Model.Switches[sw].Segments {
			if source := r.getNormalSource(side); !slices.Contains(sources, source) {
				sources = append(sources, source)
			}
		}
	}
	return sources
}

func (r *Restorer) getNormalSource(index grid.SegmentIndex) grid.SourceIndex {
	if segment := &r.Model.Segments[index]; segment.Source == grid.None {
		return r.Model.Feeders[segment.Feeder].Source
	}
	return r.Model.Segments[index].Source
}

// noteSource schedules the reviews of the areas that watch source.
func (r *Restorer) noteSource(source grid.SourceIndex) {
	for _, watcher := range r.watchers[source] {
		watcher.dueAt = r.Now + reviewInterval<<maxSuppliedReviewLevel
		r.reviews[maxSuppliedReviewLevel] = append(r.reviews[maxSuppliedReviewLevel], watcher)
	}
	r.watchers[source] = nil
}

func (r *Restorer) noteAllSources() {
	for source := range r.watchers {
		r.noteSource(grid.SourceIndex(source))
	}
}

// NoteSwitch follows a change of sw that may concern the areas which it supplies.
func (r *Restorer) NoteSwitch(sw grid.SwitchIndex) {
	for _, side := range r.Model.Switches[sw].Segments {
		r.noteSource(r.getNormalSource(side))
	}
}

// HandleCommit notes the changes of entry.
func (r *Restorer) HandleCommit(entry *statepb.Entry) {
	if entry.Policy != nil {
		r.noteAllSources()
	}
	for _, record := range entry.Switches {
		if !record.Stuck { // A failed retry changes nothing.
			r.NoteSwitch(grid.SwitchIndex(record.Index))
		}
	}
	for _, record := range entry.Segments {
		r.noteSource(r.getNormalSource(grid.SegmentIndex(record.Index)))
	}
	for _, record := range entry.Feeders {
		r.noteSource(r.Model.Feeders[record.Index].Source)
	}
	for _, plan := range entry.Plans {
		for _, step := range plan.Steps {
			if sw := grid.SwitchIndex(step.Switch); !r.Draft.Switch(sw).Stuck {
				r.NoteSwitch(sw)
			}
		}
	}
}
