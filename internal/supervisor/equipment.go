package supervisor

import (
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

var reclosingByState = [...]fenmarkv1.Reclosing{
	switchio.RecloseIdle:       fenmarkv1.Reclosing_RECLOSING_IDLE,
	switchio.RecloseInSequence: fenmarkv1.Reclosing_RECLOSING_IN_SEQUENCE,
	switchio.RecloseLockedOut:  fenmarkv1.Reclosing_RECLOSING_LOCKED_OUT,
}

// describeEquipment adds the state of the reclosing and the battery of sw to described.
func (s *Supervisor) describeEquipment(now time.Duration, sw grid.SwitchIndex, described *fenmarkv1.SwitchState) {
	if block := s.Committed.Switch(sw).RecloseBlock; !block.GetConfirmed() {
		for _, id := range block.GetHolderIds() {
			if s.Committed.Tag(id) != nil {
				described.UnblockedTagIds = append(described.UnblockedTagIds, id)
			}
		}
	}
	link := s.Links.Link(sw)
	if !link.IsHeard() {
		return
	}
	equipment := link.Status.Equipment
	if s.Committed.Model.Switches[sw].HasReclosing() {
		described.Reclosing, described.ReclosingBlocked = reclosingByState[equipment.Reclose], equipment.RecloseBlocked
	}
	described.OnBattery = equipment.OnBattery
	if remaining, isKnown := link.GetBatteryRemaining(now); isKnown {
		described.BatteryRemainingS = new(remaining.Seconds())
	}
}
