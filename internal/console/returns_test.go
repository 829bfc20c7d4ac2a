package console_test

import "testing"

func TestReturnNamesItsSwitchesAndCanBeWithdrawn(t *testing.T) {
	b, u := openMillbrook(t)
	u.injectFault("b1")
	b.waitForElement(`.plan[data-state="applied"]`, "close TIE2")
	b.clickElement("button.control:enabled", "Return to normal")
	b.waitForElement("#confirmation .effect", "The return of feeder M1 does not cover TIE2")
	b.expectAbsent("#confirmation", "moves back")
	b.clickElement("#confirmation button", "Cancel")

	b.searchFor("CB-M2")
	b.expectAbsent("button", "Withdraw return")
	b.clickElement("button.control:enabled", "Return to normal")
	expectMatch(t, b.getText("#confirmation[open] .effect.warning"), "The return of feeder M2 covers .*TIE2")
	b.confirmDialog("after the repair")
	b.waitForElement(".title", "return requested")
	b.saveScreenshot("return")
	b.confirmControl("Withdraw return", "not tonight")
	b.waitForElement(".title:not(:has(.chip))", "Feeder M2")

	b.searchFor("b0")
	b.clickElement("#simulator button", "Send crew to repair")
	b.confirmControl("Report repair", "spliced")
	b.waitForElement(`[aria-label="Dead segments"]`, "Every segment had supply")
	b.waitForElement(`[data-segment="b2"][data-state="backfed"]`, "via M1")
}

func TestRepairAndReturnNeedsNoApprovalInAdvisoryMode(t *testing.T) {
	b, u := openMillbrook(t)
	u.setMode("M2", "advisory")
	u.injectFault("b3")
	b.clickElement(`#alarms [data-kind="repair"] a`, "Fault in b2")
	b.waitForElement(".selection", "Segment b2")
	b.clickElement("#simulator button", "Send crew to repair")
	b.confirmControl("Repair and return", "spliced")
	b.waitForElement(`[aria-label="Dead segments"]`, "Every segment had supply")
}
