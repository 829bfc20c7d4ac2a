package console_test

import (
	"fmt"
	"testing"
)

func TestTagViewBoundsItsRows(t *testing.T) {
	const tagCount = 1100
	b, u := openMillbrook(t)
	u.placeTag("a1", "crew north")
	b.openPage("about:blank")
	b.openPage(u.url + "/#view=tags&token=" + u.token)
	b.waitForElement(`[aria-label="All tags"]`, "crew north")
	b.interceptCalls("ListTags", fmt.Sprintf(`async (send) => {
		const {tags: [tag]} = await (await send()).json();
		return Response.json({tags: Array.from({length: %d}, (_, index) => ({...tag, id: String(index + 1), reason: "crew south"}))});
	}`, tagCount))
	b.waitForElement(`[aria-label="All tags"]`, "crew south")
	expectRows := func(firstID, lastID int) {
		t.Helper()
		b.waitForElement(fmt.Sprintf(`#view tbody tr:first-child[data-key="%d"]`, firstID), "crew south")
		if rowCount := evaluateScript[int](b, `document.querySelectorAll("#view tbody tr").length`); rowCount != lastID-firstID+1 {
			t.Fatalf("the page has %d rows, expected the tags %d to %d", rowCount, firstID, lastID)
		}
	}
	expectRows(1, 200)
	b.waitForElement(".pagination", "1 to 200 of 1,100")
	b.clickElement(".pagination a", "Next")
	expectRows(201, 400)
	b.checkLayout()
	b.clickElement(".pagination a", "Last")
	expectRows(1001, tagCount)

	// The selected page no longer exists.
	b.interceptCalls("ListTags", `(send) => send()`)
	b.waitForElement(`[aria-label="All tags"]`, "crew north")
	b.expectAbsent(".pagination", "")
}

func TestStaleBannerNamesALateUpdate(t *testing.T) {
	b, _ := openMillbrook(t)
	b.clickElement("nav a", "Tags")
	b.waitForElement(`[aria-label="All tags"]`, "No tags.")
	b.interceptCalls("ListTags", `() => new Promise(() => {})`)
	b.waitForElement("#banner", "Stale data. No update has arrived in time. This shows")
}
