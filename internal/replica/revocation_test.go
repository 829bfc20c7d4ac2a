package replica_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/replica"
)

// revokeSectionalizer gives the replicas with those indexes a manifest that revokes the key of s1.
func (g *modelGroup) revokeSectionalizer(indexes ...int) {
	keys := fieldlink.NewKeyring([]byte("secret"))
	keys.RevokeController(fieldlink.ControllerAddress(sectionalizerIndex))
	for _, index := range indexes {
		g.replicas[index].SetKeys(keys)
		g.replicas[index].SetManifest(replica.InstalledManifest{Digests: []string{"revocation", "initial"}, IsOnMajority: true})
	}
}

func (g *modelGroup) reportSectionalizerOpen(receiver int) {
	g.replicas[receiver].HandleDatagram(g.now, g.sealStatus("secret", sectionalizerIndex, sectionalizerIndex, receiver, newLiveReport(1, 6, false)))
}

func (g *modelGroup) expectSectionalizerNotOpen() {
	g.t.Helper()
	for index := range groupSize {
		if g.getLastKnownPosition(index) == fenmarkv1.Position_POSITION_OPEN {
			g.t.Errorf("replica %d took the position of s1 from a revoked key", index)
		}
	}
}

func TestRevokedKeyIsRefusedThroughAnOutdatedReplica(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before it applies the manifest's entry": 0, "after it": time.Second} {
		t.Run(name, func(t *testing.T) {
			g := startModelGroup(t, 0)
			leader := g.findLeader()
			g.revokeSectionalizer(leader, (leader+1)%groupSize)
			g.advanceTime(delay)
			g.reportSectionalizerOpen((leader + 2) % groupSize)
			g.advanceTime(time.Second)
			g.expectSectionalizerNotOpen()
		})
	}
}

func TestStatusFromARevokedKeyIsDiscardedWhenTheManifestArrives(t *testing.T) {
	g := startModelGroup(t, 0)
	leader := g.findLeader()
	outdated := (leader + 2) % groupSize
	g.revokeSectionalizer(leader, (leader+1)%groupSize)
	g.reportSectionalizerOpen(outdated)
	g.revokeSectionalizer(outdated)
	g.advanceTime(time.Second)
	g.expectSectionalizerNotOpen()
}

func TestLeaderThatLacksTheLoggedManifestRefusesItsKeys(t *testing.T) {
	g := startModelGroup(t, 0)
	g.revokeSectionalizer(0, 1, 2)
	g.advanceTime(time.Second)
	for index := range groupSize { // Each restarts with the initial keys.
		g.check(g.startReplica(index, g.initial))
		g.advanceTime(2 * time.Second)
	}
	g.reportSectionalizerOpen(g.findLeader())
	g.advanceTime(time.Second)
	g.expectSectionalizerNotOpen()
}

func TestManifestOfAMinorityIsNotLoggedAndItsLeaderHandsOver(t *testing.T) {
	g := startModelGroup(t, 0)
	leader := g.findLeader()
	manifest := replica.InstalledManifest{Digests: []string{"failed change", "initial"}}
	g.replicas[leader].SetManifest(manifest)
	g.advanceTime(time.Second)
	if digest := g.replicas[leader].GetLoggedManifest().Digest; digest != "" {
		t.Errorf("the log names the manifest %q, expected none", digest)
	}
	successor := (leader + 2) % groupSize
	manifest.PeersAhead = 1 << successor
	g.replicas[leader].SetManifest(manifest)
	g.replicas[(leader+1)%groupSize].SetManifest(manifest)
	g.advanceTime(3 * time.Second)
	if actual := g.findLeader(); actual != successor {
		t.Errorf("replica %d leads, expected %d", actual, successor)
	}
}

func TestRevokedControllerCountsInNoGeneration(t *testing.T) {
	g := startModelGroup(t, 0)
	g.startField()
	leader := g.replicas[g.findLeader()]
	if generation := leader.ListKeyGenerations()[sectionalizerIndex]; generation != 1 {
		t.Fatalf("before the revocation the generation is %d, expected 1", generation)
	}
	g.revokeSectionalizer(0, 1, 2)
	if generation := leader.ListKeyGenerations()[sectionalizerIndex]; generation != 0 {
		t.Errorf("the generation is %d, expected 0", generation)
	}
}

func TestSilenceOfARevokedControllerIsBlamedOnItsKey(t *testing.T) {
	g := startModelGroup(t, 0)
	g.startField()
	g.revokeSectionalizer(0, 1, 2)
	g.advanceTime(30 * time.Second)
	refusal := g.awaitResponse(&fenmarkv1.OperateSwitchRequest{Switch: "s1",
		Position: fenmarkv1.Position_POSITION_OPEN}).Refusal
	if !strings.Contains(refusal.GetNextAction().GetText(), "Install the new key file of s1") {
		t.Errorf("the refusal is %v, expected it to name the key file", refusal)
	}
}
