package console_test

import (
	"fmt"
	"testing"

	"fenmark.example/fenmark/internal/knownbug"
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
	knownbug.ExpectFailure(t, "tag-page-freezes-console", func() error {
		if rowCount := evaluateScript[int](b, `document.querySelectorAll("#view tbody tr").length`); rowCount >= tagCount {
			return fmt.Errorf("the page has %d rows, one for each tag", rowCount)
		}
		return nil
	})
}
