# Thousands of tags freeze the console's list of tags

Found by a tester (a model) with Chromium on real processes.

**Steps.** Place 12,000 tags on the switches of 100 feeders, open the Tags view, and sample a timer in the page.

**Seen.** The page paused for up to 15 s, on a shared machine. The first pauses had no stale banner, so old alarms and tags looked current.
The banner that followed gave no cause. The longest pause was 4.5 s with 3,000 tags, and 0.2 s with 1,500.

**Cause.** `tagsView` has a row for every tag, and `renderPage` patches them all for each overview.

**Fix.** Tags and restricted areas come in pages of 200, and tiles in pages of 1,000. Alarms, events and switch problems already had limits.
With no error to show, the banner says that no update has arrived in time.

**Cost.** The browser's search finds only the present page. The view still downloads every tag.

**Tests.** `TestTagViewBoundsItsRows` and `TestStaleBannerNamesALateUpdate` in `internal/console`.
