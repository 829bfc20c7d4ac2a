package evidence

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// newSupplier returns a possible supplier with one loss, and a forward flag at each of the ages before that loss.
func newSupplier(side grid.Side, agesMS ...time.Duration) Terminal {
	loss := Loss{LostAt: time.Minute}
	for _, ageMS := range agesMS {
		loss.Passages = append(loss.Passages,
			Passage{SensedAt: loss.LostAt - ageMS*time.Millisecond, Direction: switchio.Forward})
	}
	report := &Report{}
	report.Sides[side] = Side{LossCount: 1, Losses: []Loss{{}, loss}}
	return Terminal{Side: int(side), Report: report, ClosedUntil: time.Hour, SupplyUntil: time.Hour}
}

func TestPassageAtTheAgeLimitDoesNotBalanceALaterEntry(t *testing.T) {
	for _, c := range []struct {
		entryAgesMS, exitAgesMS []time.Duration
		expected                bool
	}{
		{[]time.Duration{288, 1}, []time.Duration{276}, false},
		{[]time.Duration{1}, []time.Duration{276}, true},
		{[]time.Duration{300, 1}, []time.Duration{300, 100}, true},
	} {
		z := &Zone{Settings: Settings{SenseTime: 40 * time.Millisecond}, Terminals: []Terminal{
			newSupplier(grid.To, c.entryAgesMS...), newSupplier(grid.From, c.exitAgesMS...),
		}}
		if actual := z.isBalancedLoop(0); actual != c.expected {
			t.Errorf("isBalancedLoop is %v, expected %+v", actual, c)
		}
	}
}

func TestExitAtTheSameSwitchDoesNotBalanceAnEntry(t *testing.T) {
	both := newSupplier(grid.To, 2, 1)
	both.Report.Sides[grid.To].Losses[1].Passages[1].Direction = switchio.Reverse
	for name, c := range map[string]struct {
		terminals []Terminal
		expected  bool
	}{
		"both directions":        {[]Terminal{both, newSupplier(grid.From)}, true},
		"exit at another switch": {[]Terminal{newSupplier(grid.To, 1), newSupplier(grid.From, 1)}, false},
	} {
		z := &Zone{Settings: Settings{SenseTime: 40 * time.Millisecond}, Terminals: c.terminals}
		if actual := z.hasEntryInUnmarkedLoop(); actual != c.expected {
			t.Errorf("%s: hasEntryInUnmarkedLoop is %v, expected %v", name, actual, c.expected)
		}
	}
}
