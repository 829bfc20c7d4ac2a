package audit

import (
	"fmt"
	"strings"
	"testing"
)

// expectBlocked checks that segment is dead at the end, and blocked for a reason that contains the given one.
// With no reason, it checks that the segment is stranded.
func expectBlocked(t *testing.T, s *Summary, segment, reason string) {
	t.Helper()
	list := s.Blocked
	if reason == "" {
		list = s.Stranded
	}
	for _, dead := range list {
		if dead.Segment == segment && strings.Contains(dead.BlockedBy, reason) {
			return
		}
	}
	t.Errorf("blocked = %+v, stranded = %+v; expected segment %q with reason %q", s.Blocked, s.Stranded, segment, reason)
}

// makeTag returns a tag event. fields are further JSON members, each with its leading comma.
func makeTag(atS float64, bus, fields string) string {
	return fmt.Sprintf(`{"at_s": %g, "type": "tag", "bus": %q%s}`, atS, bus, fields)
}

// lateralOnB adds the segment b2 to feeder B, off the supply path of tieB.
var lateralOnB = []string{
	`{"id": "b0"}`, `{"id": "b0"}, {"id": "b2"}`,
	`{"id": "sA1"`, `{"id": "sB", "from": "b1", "to": "b2"}, {"id": "sA1"`,
}

func TestSupplyThroughTagIsBlocked(t *testing.T) {
	script := isolation + "10.9 close cbA"
	for _, bus := range []string{"b1", "sub2"} {
		expectBlocked(t, story{events: makeTag(1, bus, ""), script: script}.audit(t), "a4", "no path")
	}
	expectBlocked(t, story{network: lateralOnB, events: makeTag(1, "b2", ""), script: script}.audit(t), "a4", "")
	released := story{events: makeTag(1, "sub2", `, "for_s": 49`), script: script + "\n52 close tieB"}.audit(t)
	expectNear(t, "restore_s max", released.RestoreS.Max, 2)
}
