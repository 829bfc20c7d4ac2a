package audit

import "testing"

var noLineTest = []string{`"to": "a2"}`, `"to": "a2", "line_test": false}`}

func TestPromise1NoCloseOntoFault(t *testing.T) {
	const hiddenFault = isolation + "10.5 fault a3\n11 line_test_failed tieB\n"
	const threeEnergizations = "1 failure_start 0\n10 fault a2\n10.1 trip cbA\n11 close cbA\n11.1 trip cbA\n12 close cbA\n12.1 trip cbA\n13 close cbA\n13.1 trip cbA\n"
	const deadClose = isolation + "10.6 open sA3\n12 close sA3 dead\n"
	const repairA3 = `{"at_s": 12, "type": "repair", "bus": "a3"}`
	probe := makeOperation(11.5, `"probe_segment", "bus": "a2"`)
	const faultInLoop = "1 manual tieB closed\n10 fault a1\n10.079 trip cbA\n10.08 trip cbB\n12 line_test_failed cbA"
	const faultAfterLoop = "1 manual tieB closed\n9 trip cbA\n10 fault a2\n10.08 trip cbB\n11 open sA1\n" +
		"11 open sA2\n12 close cbA\n13 line_test_failed sA1"
	manualTie := []string{`"id": "tieB",`, `"id": "tieB", "remote": false,`}
	// lateral makes c1 a branch of a1, behind a switch with no controller.
	lateral := []string{`"to": "a1"}`, `"to": "a1", "line_test": false}`, `"to": "c1"}`, `"to": "c1", "normally_open": true}`,
		`"from": "c1", "to": "a4", "normally_open": true`, `"from": "a1", "to": "c1", "remote": false`}
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"clean", "", story{script: restoration}},
		{"fault energized", `energized the fault on bus "a2"`, story{script: restoration + "12 close sA1"}},
		{"fault energized through closed switches", `fault on bus "a2"`, story{script: "10 fault a2\n10.1 trip cbA\n11 close cbA"}},
		{"cleared fault energized", "", story{script: restoration + "11.5 fault_cleared a2\n12 close sA1"}},
		{"shown fault without line test", `fault on bus "a2"`, story{network: noLineTest, script: restoration + "12 close sA1"}},
		{"masked fault without line test", "", story{network: noLineTest, script: "10 fault a2\n10 fault a4\n10.1 trip cbA\n10.3 open sA1\n10.3 open sA2\n11 close cbA\n12 close sA1"}},
		{"shown behind a switch with no controller", `fault on bus "c1"`, story{network: lateral, script: "10 fault c1\n10.1 trip cbA\n11 close cbA"}},
		{"masked behind a switch with no controller", "", story{network: lateral, script: "10 fault c1" + isolation + "11 close cbA"}},
		{"missed fault without line test", "", story{network: noLineTest, events: failIndicator("sA1", "miss"), script: "1 failure_start 0" + restoration + "12 close sA1"}},
		{"hidden fault with line test", `fault on bus "a3"`, story{script: isolation + "10.5 fault a3\n11 close tieB"}},
		{"confirmed tag", "confirmed tag", story{script: "5 tag_confirmed a3" + restoration}},
		{"one of two tags released", "confirmed tag", story{script: "5 tag_confirmed a3\n6 tag_confirmed a3\n7 tag_released a3" + restoration}},
		{"released tag", "", story{script: "5 tag_confirmed a3\n6 tag_released a3" + restoration}},
		{"lost tag", "was lost", story{script: "5 tag_confirmed a3\n6 tag_lost a3"}},
		{"loop", "closed a loop", story{script: "5 close tieC"}},
		{"two sources", "joined sources", story{script: "5 close tieB"}},
		{"dead loop", "closed a loop", story{network: []string{`"from": "c1", "to": "a4"`, `"from": "a3", "to": "a4"`}, script: isolation + "11 close tieC"}},
		{"test against located fault", "located fault", story{script: restoration + "12 line_test_failed sA1"}},
		{"test against hidden fault", "", story{script: hiddenFault}},
		{"test with an inoperable boundary", "", story{events: failSwitch("radio_down", "sA2"), script: "1 failure_start 0\n10 fault a2\n10.1 trip cbA\n11 line_test_failed cbA"}},
		{"test with a false indicator on the feeder", "", story{events: failIndicator("sA3", "false"), script: "1 failure_start 0" + restoration + "12 line_test_failed sA1"}},
		{"passage missed in a trip that opened a loop", "", story{events: failIndicator("cbA", "miss"), script: "1 failure_start 0\n" + faultInLoop}},
		{"passage missed in a loop of an earlier supply", "located fault", story{events: failIndicator("cbA", "miss"),
			script: "1 failure_start 0\n1 manual tieB closed\n10 fault a1\n10.079 trip cbA\n10.0795 manual tieB open\n11 failure_end 0\n20 manual cbA closed\n20.08 trip cbA\n40 line_test_failed cbA"}},
		{"fault located in a loop", "located fault", story{script: faultInLoop}},
		{"fault located in an unmarked loop", "located fault", story{network: manualTie, script: faultInLoop}},
		{"fault fed only through an unmarked close", "", story{network: manualTie, script: faultAfterLoop}},
		{"fault fed only through a reported close", "located fault", story{script: faultAfterLoop}},
		{"repeated test", "repeated", story{script: hiddenFault + "13 line_test_failed tieC"}},
		{"narrowed test", "", story{script: hiddenFault + "12 open sA3\n13 close tieB\n14 line_test_failed sA3"}},
		{"test repeated after a repair", "", story{events: repairA3, script: hiddenFault + "12 fault_cleared a3\n12.5 fault a4\n13 line_test_failed tieB"}},
		{"one probe", "", story{events: probe, script: restoration + "12 line_test_failed sA1 probe"}},
		{"probe that nobody asked for", "located fault", story{script: restoration + "12 line_test_failed sA1 probe"}},
		{"tag on a segment that a manual open de-energized", "confirmed tag", story{script: "1 tag_confirmed a4\n5 manual sA3 open\n7 close tieB"}},
		{"located although an uplink failed briefly with no majority", "located fault", story{events: killReplicas("kept") + "," + failSwitch("uplink_down", "sA2"),
			script: isolation + "10.5 failure_start 0 0 1\n14 failure_start 1\n15 failure_end 1\n20 failure_end 0 0 1\n21 close cbA\n30 line_test_failed sA1"}},
		{"two probes", "second time", story{events: probe, script: restoration + "12 line_test_failed sA1 probe\n13 line_test_failed sA2 probe"}},
		{"probe under a tag", "confirmed tag", story{events: probe, script: restoration + "11.5 tag_confirmed a2\n12 line_test_failed sA1 probe"}},
		{"manual close onto a fault", "", story{script: restoration + "12 manual sA1 closed"}},
		{"close before a manual move is reported", "", story{script: isolation + "11 manual sA2 closed\n12 close tieB"}},
		{"repeat of a test that preceded a manual report", "repeated", story{script: isolation + "10.5 fault a3\n10.6 manual sA3 open\n10.7 manual sA3 closed\n11 line_test_failed tieB\n30 line_test_failed tieB"}},
		{"close that a nearby manual move did not make unsafe", `fault on bus "a2"`, story{script: restoration + "11.5 manual sA3 open\n12 close sA1"}},
		{"test under a tag through an unreported manual close", "", story{script: "5 tag_confirmed a2" + isolation + "11 manual sA2 closed\n12 line_test_failed tieB"}},
		{"stale answer is no report", "", story{script: isolation + "11 manual sA2 closed\n11.2 query sA2=closed\n15 close tieB"}},
		{"close 2 s after 5 s of contact", `fault on bus "a2"`, story{script: isolation + "11 manual sA2 closed\n18.4 close tieB"}},
		{"fault shown only by an unreported manual close", "", story{script: "5 open sA1\n6 fault a2\n10 manual sA1 closed\n10.1 trip cbA\n10.3 open sA1\n11 line_test_failed tieB"}},
		{"two faults in one zone are both shown", `fault on bus "a1"`, story{network: lateral, script: "10 fault a1\n10 fault c1\n10.1 trip cbA\n10.5 fault_cleared c1\n11 close cbA"}},
		{"located behind a switch with no controller", "located fault", story{network: lateral[2:], script: "10 fault c1\n10.1 trip cbA\n11 line_test_failed cbA"}},
		{"line test missing in the plant", "", story{settings: `"line_test_mismatch": ["tieB"]`, script: isolation + "10.5 fault a3\n11 close tieB"}},
		{"three energizations", "", story{network: lateral[:2], events: failIndicator("sA2", "false"), script: threeEnergizations}},
		{"four energizations", "already energized 3 times", story{network: lateral[:2], events: failIndicator("sA2", "false"), script: threeEnergizations + "14 close cbA"}},
		{"fourth energization after a repair report", "", story{network: lateral[:2], events: failIndicator("sA2", "false"), script: threeEnergizations + "13.5 repair_reported a2\n14 close cbA"}},
		{"refused close", "", story{script: "5 close_refused tieB"}},
		{"dead close", "", story{script: deadClose + "13 close tieB"}},
		{"supply arrives during a dead close", "had supply during", story{script: deadClose + "11.8 close tieB"}},
		{"supply comes and goes during a dead close", "had supply during", story{script: deadClose + "11.7 close tieB\n11.9 open tieB"}},
		{"dead close onto a shown fault", "joined the shown fault", story{script: isolation + "12 close sA2 dead"}},
		{"dead close onto a hidden fault", "", story{script: deadClose + "11 fault a3\n13 line_test_failed tieB"}},
		{"dead close onto a tag", "joined segment", story{script: "5 tag_confirmed a3" + deadClose}},
		{"dead close bypasses the only line test", "bypassed", story{settings: `"line_test_mismatch": ["tieB"]`, script: deadClose + "11 fault a3\n13 close tieB"}},
		{"dead close with no line test to bypass", "", story{settings: `"line_test_mismatch": ["tieB", "sA3"]`, script: deadClose + "11 fault a3\n13 close tieB"}},
		{"close after a manual move is reported", `fault on bus "a2"`, story{script: isolation + "10.8 query sA2=open version=1\n11 manual sA2 closed\n11.2 query sA2=closed version=2\n15 close tieB"}},
	})
}

func TestPromise2Fencing(t *testing.T) {
	runPromiseCases(t, Fencing, []promiseCase{
		{"rising", "", story{script: "5 open sA3 epoch=4\n6 close sA3 epoch=5\n7 open sA2 epoch=1"}},
		{"equal", "epoch 4 after epoch 4", story{script: "5 open sA3 epoch=4\n6 close sA3 epoch=4"}},
		{"older across a restart", "epoch 3 after epoch 4", story{events: failSwitch("controller_kill", "sA3"),
			script: "5 open sA3 epoch=4\n6 failure_start 0\n7 failure_end 0\n8 close sA3 epoch=3"}},
		{"old close that an interlock refused", "epoch 3 after epoch 7", story{script: "5 open sA3 epoch=7\n6 close tieB\n7 close_refused sA3 epoch=3"}},
		{"after a failed test", "epoch 9 after epoch 9", story{script: isolation + "11 line_test_failed tieB epoch=9\n12 close tieB epoch=9"}},
	})
}

func TestPromise3Ratings(t *testing.T) {
	const lateRestoration = isolation + "610.1 close tieB\n700 end" // cold-load multiplier 1.25
	const risingProfile = `"load": {"profile": [{"at_s": 0, "scale": 1}, {"at_s": 50, "scale": 1.2}]}`
	overloadedA := []string{`"rating_kva": 9000`, `"rating_kva": 3000`}
	runPromiseCases(t, Ratings, []promiseCase{
		{"just within", "", story{network: limitFeederB(3010), script: restoration}},
		{"feeder", `feeder "B"`, story{network: limitFeederB(2990), script: restoration}},
		{"source", `source "t2"`, story{network: []string{"40000", "2900"}, script: restoration}},
		{"line", `line "lineB"`, story{network: []string{`"rating_a": 900`, `"rating_a": 170`}, script: restoration}},
		{"switch", `switch "tieB" at`, story{network: []string{`"rating_a": 800`, `"rating_a": 110`}, script: restoration}},
		{"voltage", "minimum of 0.92", story{network: []string{"0.001", "3"}, script: restoration}},
		{"voltage collapse", "collapse", story{network: []string{"0.001", "15"}, script: restoration}},
		{"cold load within", "", story{network: limitFeederB(3510), script: lateRestoration}},
		{"cold load", `feeder "B" at 3500`, story{network: limitFeederB(3490), script: lateRestoration}},
		{"earlier cold load still held", `feeder "C" at 2250`, story{network: []string{`"rating_kva": 1500`, `"rating_kva": 2200`},
			script: isolation + "610.1 close tieB\n620 open tieB\n620.5 open sA3\n621 close tieC\n700 end"}},
		{"later forecast", "forecast step", story{network: limitFeederB(3300), settings: risingProfile, script: restoration}},
		{"later forecast after a manual close", "", story{network: limitFeederB(3300), settings: risingProfile, script: isolation + "11 manual tieB closed"}},
		{"later forecast after a reported manual close", "forecast step", story{network: limitFeederB(3300), settings: risingProfile, script: "1 manual cbB open\n1.5 manual cbB closed" + restoration}},
		{"forecast in the normal state", "", story{network: []string{`"rating_kva": 9000`, `"rating_kva": 4100`}, settings: risingProfile, script: "5 open sA3\n6 close sA3"}},
		{"normal overload restored with cold load", "", story{network: overloadedA, script: "5 open sA3\n605 close sA3\n700 end"}},
		{"normal overload increased", `feeder "A" at 5000`, story{network: overloadedA, script: "5 open cbC\n6 close tieC"}},
		{"unforecast load", "", story{network: limitFeederB(3100), events: makeEvent("load_change", `"feeder": "B", "factor": 2`), script: "1 failure_start 0" + restoration}},
		{"manual close", "", story{script: isolation + "11 manual tieC closed"}},
	})
}

func TestPromise4AppliedMeansDone(t *testing.T) {
	const steps = " sA2=open tieB=closed\n"
	const moved = isolation + "10.6 plan 1 running" + steps + "11 close tieB plan=1\n"
	runPromiseCases(t, AppliedMeansDone, []promiseCase{
		{"clean", "", story{script: moved + "16 plan 1 applied" + steps}},
		{"applied early", "had not reached", story{script: moved + "10.8 plan 1 applied" + steps}},
		{"reclose missing", `"cbA" had not reached`, story{script: isolation + "11 plan 1 applied cbA=closed"}},
		{"undone before it was seen", "", story{script: "5 open sA3\n6 close sA3\n6.1 plan 1 applied sA3=open"}},
		{"reached by a crew, then tripped", "", story{script: "8 manual cbA open\n9 manual cbA closed" + isolation + "11 plan 1 applied cbA=closed"}},
		{"reached by a crew long before", `"cbA" had not reached`, story{script: "1 manual cbA open\n2 manual cbA closed" + isolation + "11 plan 1 applied cbA=closed"}},
		{"regressed", "running after it was applied", story{script: moved + "12 plan 1 applied" + steps + "13 plan 1 running" + steps}},
		{"lost", "lost", story{script: moved + "12 plan 1 applied" + steps + "13 plan 1 lost"}},
		{"no plan id", "names no plan", story{script: "5 open sA3 plan="}},
		{"plan never seen", "never saw", story{script: "5 open sA3 plan=1"}},
		{"plan not seen in the last seconds", "", story{script: "96 open sA3 plan=1"}},
		{"unseen plan lost with a disk", "", story{events: killReplicas("old") + "," + killReplicas("kept"), script: "10 open sA3 plan=1\n10.1 failure_start 0 0\n10.1 failure_start 1 1\n11 failure_end 0 0\n12 failure_end 1 1"}},
		{"unseen plan that a majority still holds", "never saw", story{events: killReplicas("old"), script: "10 open sA3 plan=1\n10.1 failure_start 0 0\n11 failure_end 0 0"}},
		{"majority lost long after the disk", "never saw", story{events: killReplicas("old") + "," + killReplicas("kept"), script: "10 open sA3 plan=1\n10.1 failure_start 0 0\n16 failure_start 1 1\n17 failure_end 0 0\n18 failure_end 1 1"}},
		{"plan unseen long before a lost disk", "never saw", story{events: killReplicas("old"), script: "10 open sA3 plan=1\n16 failure_start 0 0 1\n17 failure_end 0 0 1"}},
		{"move outside the plan", "no such step", story{script: moved + "11.5 close cbA plan=1\n12 plan 1 applied" + steps}},
		{"applied late", "within 5 s", story{script: moved + "16.1 plan 1 applied" + steps}},
		{"late with a replica and four of eight witnesses down", "", story{events: cutWitnesses(`, "sA1"`), script: moved + "11 failure_start 0 2\n11 failure_start 1\n36 plan 1 applied" + steps}},
		{"late with a replica and three witnesses down", "within 5 s", story{events: cutWitnesses(""), script: moved + "11 failure_start 0 2\n11 failure_start 1\n36 plan 1 applied" + steps}},
		{"late with only witnesses down", "within 5 s", story{events: cutWitnesses(`, "sA1"`), script: moved + "11 failure_start 1\n36 plan 1 applied" + steps}},
		{"first seen late", "within 5 s", story{script: "5 open sA3 plan=1\n11 plan 1 applied sA3=open"}},
		{"never applied", "last seen as running", story{script: moved}},
		{"run ends first", "", story{script: moved + "15 end"}},
		{"failed after it was done", "last seen as failed", story{script: moved + "12 plan 1 failed" + steps}},
		{"cancelled before it was done", "", story{script: moved + "10.8 plan 1 cancelled" + steps}},
		{"added close held only before the trip", "", story{script: "5 open cbC plan=1\n6 plan 1 running cbC=open" + isolation + "11 plan 1 running cbC=open cbA=closed\n12 plan 1 failed cbC=open cbA=closed"}},
		{"failed close reached by a later plan", "", story{script: isolation + "11 line_test_failed tieB plan=1\n12 close tieB\n12.1 plan 1 failed" + steps}},
		{"abandoned close reached by a later plan", "", story{script: isolation + "11 plan 1 running" + steps + "12 close tieB\n12.1 plan 1 failed" + steps}},
		{"running although another plan reached its steps", "last seen as running", story{script: isolation + "11 plan 1 running" + steps + "12 close tieB"}},
		{"failed close seen as applied", `"cbA" had not reached`, story{script: "5 open cbC plan=1" + isolation + "11 line_test_failed cbA plan=1\n12 plan 1 applied cbC=open cbA=closed"}},
		{"switch became inoperable", "", story{events: failSwitch("radio_down", "tieB"), script: moved + "11 failure_start 0"}},
		{"majority lost", "", story{events: killReplicas("kept"), script: moved + "11 failure_start 0 0 1\n30 failure_end 0 0 1\n34 plan 1 applied" + steps}},
		{"late after the majority returned", "within 5 s", story{events: killReplicas("kept"), script: moved + "11 failure_start 0 0 1\n30 failure_end 0 0 1\n36 plan 1 applied" + steps}},
		{"amended with a step", "", story{script: moved + "12 plan 1 running cbA=closed" + steps + "20 close cbA plan=1\n21 plan 1 applied cbA=closed" + steps}},
		{"amended without a step", "", story{script: moved + "10.7 plan 1 running cbA=closed" + steps + "20 plan 1 applied" + steps}},
		{"open and reclose", "", story{script: "4 plan 1 running sA3=open sA3=closed\n5 open sA3 plan=1\n15 close sA3 plan=1\n16 plan 1 applied sA3=open sA3=closed"}},
	})
}

func TestPromise5NoMajorityNoClose(t *testing.T) {
	const lost = isolation + "20 failure_start 0 0 1\n"
	const inTurn = lost + "25 failure_start 1 0 2\n25.1 failure_end 0 0 1\n"
	fullDisks := makeEvent("replica_disk_full", `"replicas": [0, 1]`) + "," + makeEvent("replica_disk_full", `"replicas": [0, 2]`)
	partition := makeEvent("replica_partition", `"replicas": [0], "direction": "out"`)
	runPromiseCases(t, NoMajorityNoClose, []promiseCase{
		{"grant closes", "only a command", story{script: isolation + "11 grant_close cbA"}},
		{"grant opens a live switch", "while it was live", story{script: "5 grant sA3"}},
		{"grant opens with one side live", "while it was live", story{network: []string{`{"id": "sA1",`, `{"id": "sA1", "kind": "recloser",`}, script: "5 fault a2\n5.1 trip sA1\n6 grant cbA"}},
		{"close in flight", "", story{events: killReplicas("kept"), script: lost + "22.39 close tieB"}},
		{"late close", "2.410 s after", story{events: killReplicas("kept"), script: lost + "22.41 close tieB"}},
		{"late line test", "majority was lost", story{events: killReplicas("kept"), script: lost + "25 line_test_failed sA1"}},
		{"slow mechanism in flight", "", story{network: []string{`"rating_a": 800`, `"close_ms": 4000`}, events: killReplicas("kept"), script: lost + "25.9 close tieB"}},
		{"slow disks are a majority", "", story{events: makeEvent("replica_disk_slow", `"replicas": [0, 1], "sync_ms": 9000`), script: lost + "25 close tieB"}},
		{"disks writable in turn", "", story{events: fullDisks, script: inTurn + "26 close tieB"}},
		{"disks writable in turn, too long before", "majority was lost", story{events: fullDisks, script: inTurn + "27.5 close tieB"}},
		{"late open", "", story{events: killReplicas("kept"), script: lost + "25 open sA3"}},
		{"manual close", "", story{events: killReplicas("kept"), script: lost + "25 manual tieB closed"}},
		{"minority killed", "", story{events: killReplicas("kept"), script: isolation + "20 failure_start 0 0\n25 close tieB"}},
		{"regained", "", story{events: killReplicas("kept"), script: lost + "30 failure_end 0 0 1\n30.5 close tieB"}},
		{"paused", "majority was lost", story{events: makeEvent("replica_pause", `"replicas": [0, 1]`), script: lost + "25 close tieB"}},
		{"full disks", "majority was lost", story{events: makeEvent("replica_disk_full", `"replicas": [0, 1]`), script: lost + "25 close tieB"}},
		{"majority partitioned together", "", story{events: partition, script: lost + "25 close tieB"}},
		{"overlapping partitions", "majority was lost", story{events: partition + "," + partition, script: isolation + "20 failure_start 0 0\n20 failure_start 1 1\n25 close tieB"}},
		{"empty disks reach an intact replica", "", story{events: killReplicas("empty"), script: lost + "30 failure_end 0 0 1\n30.5 close tieB"}},
		{"empty disks alone", "majority was lost", story{events: killReplicas("empty") + "," + killReplicas("kept"), script: lost + "20 failure_start 1 2\n30 failure_end 0 0 1\n40 close tieB"}},
	})
}

// cutWitnesses returns the kill of a replica, and a radio outage of three controllers and those in moreIDs.
func cutWitnesses(moreIDs string) string {
	return `{"at_s": 200, "type": "replica_kill", "replicas": [2]}, {"at_s": 200, "type": "radio_down", "switches": ["cbB", "cbC", "tieC"` + moreIDs + `]}`
}
