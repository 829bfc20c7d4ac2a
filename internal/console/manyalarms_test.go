package console_test

import "testing"

func TestAlarmsArePagedAndGroupedByIncident(t *testing.T) {
	b, u := openMillbrook(t)
	u.injectFault("a4")
	b.waitForElement(`.queue [data-key="fault/a4"]`, "trunk")
	u.waitForOutput(`^1 of 1 alarms\n(?s:.*)Fault in one of a4`, "alarms", "--trunk")
	u.waitForOutput(`^0 of 1 repairs`, "repairs", "--offset", "1")
	u.waitForOutput(`(?s)\na4 .*more feeders follow: --page-token \w+-1\n$`, "outages", "--limit", "1")
	evaluateScript[string](b, `location.hash = "view=alarms&trunk=1"`)
	b.waitForElement(`[aria-label="Alarms"] [data-key="fault/a4"]`, "Fault in one of a4")

	// Of 450 alarms, the even ones belong to incident 8, and the odd ones to incident 9.
	b.interceptCalls("ListAlarms", `async (send) => {
		const page = await (await send()).json(), alarm = window.template ??= page.alarms[0], isLast = page.alarms.length === 0;
		return Response.json({totalCount: 450, alarms: Array.from({length: isLast ? 50 : 200}, (_, index) =>
			({...alarm, id: "n" + (index + 400 * isLast), incident: String(8 + index % 2), incidentAlarmCount: 225}))});
	}`)
	b.waitForElement(".pagination", "1 to 200 of 450")
	b.waitForElement(`#view [data-key="n0"] + .same-incident[data-key="n2"]`, "")
	b.waitForElement(`#view [data-key="n198"] + .more-alarms`, "125 more alarms of incident 8")
	b.checkLayout()
	b.clickElement(".pagination a", "Last")
	b.waitForElement(`#view [data-key="n449"]`, "")
	b.waitForElement(".pagination", "401 to 450 of 450")
}
