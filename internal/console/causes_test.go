package console_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestEachObstacleIsNamedWithTheControlThatRemovesIt(t *testing.T) {
	b, u := openMillbrook(t)
	u.setMode("M2", "disabled")
	u.runCommand("closing", "stop", "--reason", "crews on the lines")
	u.runCommand("tags", "place", "--switch", "TIE2", "--reason", "crew 4")
	expectMatch(t, u.runCommand("mode"), `system +automatic\nfeeder +M2 +disabled\n.*STOPPED: crews on the lines`)
	u.runCommand("forecast", "0s=1", "2h=1.05")
	expectMatch(t, u.runCommand("forecast"), `checked at 1.05 times.*0s +1\n[12]h\w+ +1.05`)
	b.clickElement("nav a", "Overview")
	b.clickElement(`[aria-label="Modes in force"] a`, "feeder M2: disabled")
	u.injectFault("b1")
	removeObstacle := func(detail, label string) {
		t.Helper()
		b.waitForElement(`#alarms [data-key="outage/b2"]`, detail)
		b.waitForElement(`tr[data-key="b2"]`, detail)
		b.expectAbsent(`[data-key="outage/b2"][data-kind="restoring"]`, "")
		u.waitForOutput(detail+`(?s).*next: .*\(fenmark `, "outages")
		b.saveScreenshot("obstacle")
		b.clickElement(`tr[data-key="b2"] button`, label)
		b.confirmDialog("checked")
	}
	removeObstacle("the mode of feeder M2 is disabled", "Set to automatic")
	b.waitForElement(`.alarm[data-kind="repair"]`, "Fault in b0")

	output, _ := u.buildCommand("switches", "close", "TIE2").CombinedOutput()
	expectMatch(t, string(output), `do-not-operate tag.*next: .*\(fenmark tags release \d+\)`)
	b.searchFor("CB-M2")
	b.clickElement(".selection button", "Close")
	b.waitForElement("#confirmation:has(.refused) .next button", "Repair and return")
	b.clickElement("#confirmation button", "Cancel")

	removeObstacle("TIE2 leads to a supply, but it carries do-not-operate tag", "Release tag")
	removeObstacle("automatic closing is stopped", "Resume closing")
	b.waitForElement(`[data-segment="b2"][data-state="backfed"]`, "via M1")
}

func TestApprovalAndRejectionNameTheirCustomers(t *testing.T) {
	b, u := openMillbrook(t)
	u.setMode("M2", "advisory")
	u.injectFault("b1")
	b.waitForElement(`.plan[data-state="proposed"]`, "Restores 400 customers on M2")
	b.clickElement(`.alarm[data-kind="approval"] a`, "400 out")
	b.waitForElement(`#view .alarm[data-kind="approval"] button`, "Approve")
	if !evaluateScript[bool](b, `%s.getBoundingClientRect().bottom < innerHeight / 2`, buildFinder("#view button", "Approve")) {
		t.Error("Approve is not in the upper half of the window")
	}
	b.clickElement("#view button", "Approve")
	b.waitForElement("#confirmation .effect", "restores 400 customers on M2 (b2)")
	b.clickElement("#confirmation button", "Cancel")

	t.Log("The plan is rejected from its backup's page.")
	b.searchFor("TIE2")
	b.waitForElement("h1", "Feeder M1")
	b.clickElement(".plan button", "Reject")
	expectMatch(t, b.getText("#confirmation .effect.warning"), `holds [\d,]+ customers on M2 \(.*b2\)`)
	b.confirmDialog("backup is under inspection")
	b.waitForElement(`.alarm[data-kind="held"]`, "rejected its plan")
	b.expectAbsent(`.alarm[data-kind="restoring"]`, "")
}

func TestFaultOnABackupHasItsOwnRowAndCountsAgree(t *testing.T) {
	b, u := openMillbrook(t)
	u.injectFault("c1")
	u.waitForOutput(`TIE1 +closed`, "switches")
	u.injectFault("hosp")
	b.waitForElement(`#alarms [data-key="fault/c0"][data-kind="repair"]`, "1,200 out")
	b.waitForElement(`#alarms [data-key="fault/c0"]`, "Fault in c0, which also cuts off c2")
	b.waitForElement(`#alarms [data-key="fault/a8"][data-kind="repair"]`, "1 out")
	b.waitForElement("#customers-out", "1,201")
	b.clickElement(`#alarms [data-key="fault/c0"] a`, "")
	b.waitForElement(`#view [aria-label="Needs a person"]`, "1,200 customers out")
	b.clickElement(".title a", "OAK")
	b.waitForElement("h1", "Substation OAK")
	expectMatch(t, b.getText(".title"), "1,200 customers out in [12] incidents?, 1 fault to repair")

	t.Log("The hospital's repair comes first, although it is the newer and has fewer customers.")
	u.waitForOutput(`1 +a8 +M1 .*\n2 +c0 +O1 `, "repairs")
	b.waitForElement(`.queue > :first-child[data-key="fault/a8"]`, "Repair 1")

	t.Log("A report counts the outages that began before its period.")
	start := time.Now()
	time.Sleep(100 * time.Millisecond)
	report, err := u.client.GetReport(t.Context(), &fenmarkv1.GetReportRequest{FromUnixMs: start.UnixMilli()})
	check(t, err)
	if report.PeakCustomersOut != 1201 || report.CarriedCustomers != 1201 || report.CustomerMinutes < 2 {
		t.Errorf("the report is %v, expected 1201 customers out throughout", report)
	}

	t.Log("One report can cover several segments.")
	u.runCommand("closing", "stop")
	u.runCommand("outages", "repair", "c1", "--also", "hosp")
	u.waitForOutput(`^RANK[^\n]*\n$`, "repairs")
	u.waitForOutput(`reported the segments of c1, hosp repaired`, "history", "--audit")
}

func TestSimulatedCrewLeavesTheReportToTheOperator(t *testing.T) {
	b, u := openMillbrook(t)
	b.searchFor("a0")
	b.clickElement("#simulator button", "Send crew to repair")
	b.waitForElement("#simulator", "segment a0 holds no fault, so nothing was repaired")
	u.injectFault("a1")
	b.waitForElement(`.plan[data-state="applied"]`, "close TIE") // The effect of the return names that tie.
	b.clickElement(`#view .alarm[data-kind="repair"] button`, "Place tag")
	b.confirmDialog("=crew 7")
	b.clickElement("#simulator button", "Send crew to repair")
	b.waitForElement("#simulator", "removed the fault at a1")
	b.confirmControl("Repair and return", "spliced")
	b.waitForElement(`tr[data-key="a0"]`, "do-not-energize tag")
	b.confirmControl("Release tag", "clear")
	b.waitForElement(`[aria-label="Dead segments"]`, "Every segment had supply")

	t.Log("The audit log has one sentence for each write, a filter and an export.")
	tag := u.waitForOutput(`admin placed do-not-energize tag (\d+) on segment a0.*\n.*admin reported segment a0 repaired.*spliced\n`+
		`.*admin released tag \d+ of admin \("=crew 7"\) on segment a0`, "history", "--audit")[1]
	path := filepath.Join(t.TempDir(), "audit.csv")
	u.runCommand("history", "--audit", "--filter", "TAG "+tag, "-o", path)
	table, err := os.ReadFile(path)
	check(t, err)
	expectMatch(t, string(table), `^time,[^\n]*\n[^\n]*released tag[^\n]*\n[^\n]*placed[^\n]*,'=crew 7,PlaceTag,[^\n]*\n$`)
	b.clickElement("nav a", "History")
	b.clickElement(".selector a", "Audit log")
	b.waitForElement(".selector .current", "Audit log")
	b.typeText("#event-filter", "TAG "+tag+"\r")
	b.waitForElement(`[aria-label="Events"] tbody > :nth-child(2):last-child`, "admin placed")
	b.captureDownloads()
	b.clickElement("button", "Export CSV")
	b.waitForElement("head title", string(table))
}
