package replica_test

import (
	"strings"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestReasonsOfAllTagsAreLimitedTogether(t *testing.T) {
	g := startModelGroup(t, 0)
	request := &fenmarkv1.PlaceTagRequest{Bus: "b2", Options: &fenmarkv1.WriteOptions{Reason: strings.Repeat("x", 2000)}}
	for index := range 16<<20/2000 - 1 {
		if index%200 == 0 {
			g.commitWrite(alice, request)
		} else {
			g.submitRequest(g.findLeader(), alice, request)
		}
	}
	last := g.commitWrite(alice, request)
	g.callReplica(g.findLeader(), alice, request, fenmarkv1.Refusal_CODE_INVALID)
	g.commitWrite(alice, &fenmarkv1.PlaceTagRequest{Bus: "b2"})
	g.commitWrite(alice, &fenmarkv1.ReleaseTagRequest{Id: last.Id})
	g.commitWrite(alice, request)
}
