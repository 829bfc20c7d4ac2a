package audit

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// A region is evaluated far more often than the sources beside it change. Between two such changes, the result of
// a path depends only on the cold load of its dead segments, which grows with time. So a path that is within the
// limits at one time is so at each earlier one, and equal results at two times hold between them.

// pathCache holds the checked paths from one source, by appendPathKey. Any notification of the source's load or of
// its segment discards them all.
type pathCache struct {
	generation uint32
	paths      map[string]*cachedPath
}

// cachedPath holds the results of one path. A notification of one of its dependencies discards it.
type cachedPath struct {
	generation uint32
	// dependencies lists the dead segments whose load or switches a check has read.
	dependencies []grid.SegmentIndex
	// attached is the longest of its checks.
	attached []grid.SegmentIndex
	// samples is in order of time. From saturatedAt on, cold load grows no further.
	samples     []pathSample
	saturatedAt time.Duration
}

// pathSample is the result of a path with the cold load of time t.
type pathSample struct {
	t time.Duration
	pathResult
}

func (c *cachedPath) addDependency(segment grid.SegmentIndex, state *segmentState) {
	if !state.live && state.lastDependent != c {
		state.lastDependent, c.dependencies = c, append(c.dependencies, segment)
	}
}

// canCachePaths reports that more load only breaks more limits, and that the present path depends on one source.
// The last evaluation uses no cache, because the summary quotes the values of its rejections.
func (s *pathSearch) canCachePaths() bool {
	return !s.isLightLoadLimiting && s.now < s.end && !s.skipsPathCache &&
		!slices.ContainsFunc(s.timeline.operations.allowances[s.model.Feeders[s.feeder].Source],
			func(a allowance) bool { return len(a.event.Sources) == 0 && a.contains(s.now) })
}

// getCachedPath returns the valid entry for a prefix of the present path, which has no samples if it is new.
func (s *pathSearch) getCachedPath(length int) *cachedPath {
	source, w := s.model.Feeders[s.feeder].Source, &s.watchers
	cache := &s.pathCaches[source]
	if cache.paths == nil || w.hasChangedSince(watchKey{topicSourceLoadAdded, int32(source)}, cache.generation) ||
		w.hasChangedSince(watchKey{topicSourceLoadRemoved, int32(source)}, cache.generation) ||
		w.hasChangedSince(watchKey{topicSegment, int32(s.model.Sources[source].Segment)}, cache.generation) {
		*cache = pathCache{w.generation, map[string]*cachedPath{}}
	}
	key := s.appendPathKey(make([]byte, 0, 64), length)
	cached := cache.paths[string(key)]
	if cached == nil || cached.generation < w.generation && slices.ContainsFunc(cached.dependencies,
		func(segment grid.SegmentIndex) bool {
			return w.hasChangedSince(watchKey{topicSegment, int32(segment)}, cached.generation) ||
				w.hasChangedSince(watchKey{topicPositions, int32(segment)}, cached.generation)
		}) {
		cached = &cachedPath{saturatedAt: s.now + scenario.Seconds(s.scenario.Load.ColdLoad.RampS) + time.Second}
		cache.paths[string(key)] = cached
	}
	cached.generation = w.generation
	return cached
}

// checkCachedPrefix is checkPrefix through the cache.
func (s *pathSearch) checkCachedPrefix(length int) *rejection {
	cached := s.getCachedPath(length)
	t := min(s.now+s.lookahead, cached.saturatedAt)
	var check *pathCheck
	for {
		result, next, isKnown := cached.findResult(t, s.subscription != nil)
		if isKnown {
			return s.useResult(result, cached.attached)
		}
		// A repeated check first samples a later time, so that successive ones bisect to the result's change.
		sampleTime := t
		if check == nil {
			check = s.newPathCheck(length)
			check.load.cached = cached
			if next < len(cached.samples) {
				sampleTime += (cached.samples[next].t - t) / 2
			} else if next > 0 {
				sampleTime = cached.saturatedAt
			}
		}
		sample := pathSample{sampleTime, check.computeResult(sampleTime - s.now)}
		cached.samples = slices.Insert(cached.samples, next, sample)
		if len(check.attached) > len(cached.attached) {
			cached.attached = check.attached
		}
		for _, segment := range check.load.picked {
			cached.addDependency(segment, &s.segments[segment])
		}
	}
}

// findResult returns the result at time t, if the samples imply it. Unless needsTopics, its topics may be those of
// another time. next indexes the first sample that is not before t.
func (c *cachedPath) findResult(t time.Duration, needsTopics bool) (result pathResult, next int, isKnown bool) {
	next, isSampled := slices.BinarySearchFunc(c.samples, t,
		func(sample pathSample, t time.Duration) int { return cmp.Compare(sample.t, t) })
	hasNext := next < len(c.samples)
	switch {
	case isSampled, hasNext && c.samples[next].rejected == nil:
		return c.samples[next].pathResult, next, true
	case next == 0 || c.samples[next-1].rejected == nil:
		return pathResult{}, next, false
	}
	result = c.samples[next-1].pathResult
	return result, next, !needsTopics || hasNext && c.samples[next].topics == result.topics
}
