// Package successor asserts that a leader's conclusions follow from its log and its statuses. At sampled steps it
// builds a second leader from a snapshot and a copy of the statuses, and compares the two.
package successor

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
)

const (
	// One in samplePeriod of the steps that have logged an entry is compared.
	samplePeriod = 4
	// maxStepCount bounds the steps in which a successor finishes the work that is due at once.
	maxStepCount = 8
	// A successor does at once what the leader has scheduled. The leader has followTimeout to draw the same conclusion.
	followTimeout = 20 * time.Second
)

// lowering is a conclusion whose level was lower in the successor that was built at time at.
type lowering struct {
	subject
	at                          time.Duration
	leaderLevel, successorLevel int
}

// Monitor implements virtual.LeaderMonitor. It changes nothing in the simulation.
type Monitor struct {
	random *rand.Rand
	// leader is that of the last step, and version its log index.
	leader  *execute.Leader
	version uint64
	// lowerings holds those that leader has yet to follow, oldest first.
	lowerings []lowering
	// ComparisonCount is the number of successors so far.
	ComparisonCount uint64
	// Err is the first difference, or nil.
	Err error
}

// NewMonitor returns the Monitor of one simulation. seed selects the steps.
func NewMonitor(seed uint64) *Monitor {
	return &Monitor{random: rand.New(rand.NewPCG(seed, 0x7375_6363))}
}

// ObserveStep follows each step of leader.
func (m *Monitor) ObserveStep(now time.Duration, leader *execute.Leader) {
	if leader != m.leader {
		m.leader, m.lowerings = leader, nil
	}
	t, hasLogged := leader.GetTerm(), leader.Draft().Version != m.version
	m.version = leader.Draft().Version
	if m.Err == nil && len(m.lowerings) > 0 && (hasLogged || now >= m.lowerings[0].at+followTimeout) {
		m.Err = m.checkLowerings(now, listConclusions(t))
	}
	if m.Err == nil && hasLogged && m.random.IntN(samplePeriod) == 0 && !hasUnloggedStatus(t) {
		m.ComparisonCount++
		m.Err = m.compareSuccessor(now, t)
	}
}

// checkLowerings drops each lowering whose level has changed in present, and returns an error for an overdue one.
func (m *Monitor) checkLowerings(now time.Duration, present conclusions) error {
	m.lowerings = slices.DeleteFunc(m.lowerings, func(l lowering) bool { return present[l.subject] != l.leaderLevel })
	if len(m.lowerings) == 0 || now < m.lowerings[0].at+followTimeout {
		return nil
	}
	l := m.lowerings[0]
	return fmt.Errorf("at %.3f s: a new leader would lower %s of %s from level %d to %d, which the leader keeps",
		l.at.Seconds(), l.conclusion, l.id, l.leaderLevel, l.successorLevel)
}

// compareSuccessor adds the lowerings of a successor of t. A new leader may restrict more until it has fresh statuses.
func (m *Monitor) compareSuccessor(now time.Duration, t *term.Term) error {
	next, err := buildSuccessor(t)
	if err != nil {
		return fmt.Errorf("at %.3f s: no new leader can resume: %w", now.Seconds(), err)
	}
	own, others := listConclusions(t), listConclusions(next.GetTerm())
	for _, key := range slices.SortedFunc(maps.Keys(own), func(a, b subject) int {
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.conclusion, b.conclusion))
	}) {
		isAwaited := key.conclusion == verdictConclusion && own[key] == levelAwaited
		if others[key] < own[key] && !isAwaited {
			m.lowerings = append(m.lowerings, lowering{key, now, own[key], others[key]})
		}
	}
	return nil
}

// hasUnloggedStatus reports that a successor would log a status which t has postponed.
func hasUnloggedStatus(t *term.Term) bool {
	return slices.ContainsFunc(t.Model.Controllers, func(sw grid.SwitchIndex) bool {
		return t.Links.Link(sw).IsHeard() && !t.IsLogged(sw)
	})
}

// mutedField drops every message.
type mutedField struct{ contact.Field }

func (mutedField) Send(grid.SwitchIndex, *fieldlink.Downlink, ...contact.Detour) {}

// buildSuccessor returns a leader that has resumed from an encoded snapshot of the draft of t, at the same time.
func buildSuccessor(t *term.Term) (*execute.Leader, error) {
	entry := t.Draft.Snapshot()
	entry.LogTimeMs = uint64(t.Draft.LogTime(t.Now).Milliseconds())
	data, err := entry.MarshalVT()
	if err != nil {
		return nil, err
	}
	if entry, err = state.Decode(data); err != nil {
		return nil, err
	}
	config, progress := t.Config, t.Progress
	config.Committed, config.Links = state.Restore(t.Model, t.Now, t.Draft.Version, entry), t.Links.Convert(t.Model)
	config.Workers, config.WorkerTools, config.Tables = 0, term.NewTools(t.Model, 0), nil
	config.Field = mutedField{t.Field}
	config.Counters, config.Logger = map[string]uint64{}, t.Logger.With("successor", true)
	config.Number, config.UnprovedElection = t.Number+1, false
	progress.NextIndex, progress.Conflicts, progress.IsDeferred = t.Draft.Version+1, nil, nil
	next := execute.NewLeader(config, t.Now)
	for step := 0; step == 0 || step < maxStepCount && next.NextDeadline() <= t.Now; step++ {
		next.Begin(t.Now, t.Wall, progress)
		if err := next.Step(false, func([]byte) error { progress.NextIndex++; return nil }); err != nil {
			return nil, err
		}
	}
	return next, nil
}
