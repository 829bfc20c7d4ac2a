// The views of the tags and of the history.

import { callConsole, callLeader, describeError } from "./api.js";
import { createNode as node } from "./dom.js";
import { formatCount, formatQuantity, formatRoute } from "./format.js";
import { renderEvents, renderFigures, renderGaps, renderPanel, renderTags } from "./widgets.js";

/** @type {View<{tags: Tag[]}>} */
export const tagsView = {
  isLive: true,
  reloadMs: 700,
  loadData: () => callLeader("Supervisor", "ListTags"),
  renderContent: ({ tags }, context) => [
    node("div.title", null, node("h1", null, "Tags"), node("span", null, "To place one, select a segment or a switch on its feeder's diagram.")),
    renderPanel(formatQuantity(tags.length, "tag"), null, renderTags(context, tags)),
  ],
};

const periods = { 1: "1 hour", 6: "6 hours", 24: "24 hours", 168: "7 days", 720: "30 days" };
const defaultHours = "1";

/** @param {Route} route @param {string} [format] @returns {Promise<StormReport>} */
function fetchReport({ hours = defaultHours }, format) {
  return callConsole("GetReport", { fromUnixMs: Date.now() - Number(hours) * 3_600_000, format });
}

/** @param {Route} route @param {"html" | "csv"} extension */
async function downloadReport(route, extension) {
  try {
    const report = await fetchReport(route, `FORMAT_${extension.toUpperCase()}`);
    const href = URL.createObjectURL(new Blob([report.document], { type: "application/octet-stream" }));
    Object.assign(document.createElement("a"), { href, download: `storm-report.${extension}` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  } catch (error) {
    alert(`The report is not available: ${describeError(error)}`);
  }
}

/** @param {StormReport} report */
function renderReport(report) {
  return [renderGaps(report.gaps), renderFigures([
    ["Incidents", formatCount(report.incidentCount)], ["Peak customers out", formatCount(report.peakCustomersOut)],
    ["Customer-minutes", formatCount(report.customerMinutes)], ["Minutes avoided, estimated", formatCount(report.customerMinutesAvoided)],
    ["Momentary interruptions", formatCount(report.momentaryCustomers)], ["SAIDI", `${report.saidiMinutes.toFixed(3)} min`],
    ["SAIFI", report.saifi.toFixed(4)], ["MAIFI", report.maifi.toFixed(4)],
  ])];
}

/** @param {Route} route @param {boolean} isCurrent @param {string} label */
function renderChoice(route, isCurrent, label) {
  return node("a", { href: formatRoute(route), class: isCurrent && "current" }, label);
}

/** @type {View<[StormReport | string, EventPage]>} */
export const historyView = {
  isLive: false,
  reloadMs: 5000,
  loadData: (route) => Promise.all([
    fetchReport(route).catch(describeError), callConsole("ListEvents", { writesOnly: Boolean(route.audit), beforeVersion: route.before }),
  ]),
  renderContent: ([report, page], { route }) => [
    node("div.title", null, node("h1", null, "History"), node("span", null),
      node("div.selector", null, Object.entries(periods).map(([hours, label]) => renderChoice({ ...route, hours }, hours === (route.hours ?? defaultHours), label)))),
    renderPanel("Storm report", node("div.buttons", null,
      node("button", { onclick: () => downloadReport(route, "html") }, "Download HTML"), node("button", { onclick: () => downloadReport(route, "csv") }, "Download CSV")),
    typeof report === "string" ? node("p.empty", null, report) : renderReport(report)),
    renderPanel("Events", node("div.selector", null,
      renderChoice({ ...route, audit: "", before: "" }, !route.audit, "All"), renderChoice({ ...route, audit: "1", before: "" }, Boolean(route.audit), "Audit log")),
    renderEvents(page, true), page.nextBeforeVersion !== "0" && node("p", null, node("a", { href: formatRoute({ ...route, before: page.nextBeforeVersion }) }, "Older events"))),
  ],
};
