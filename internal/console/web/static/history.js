// The view of the history: the storm report, the events and the audit log.

import { callConsole, describeError } from "./api.js";
import { createNode as node, getValue } from "./dom.js";
import { formatCount, formatRoute } from "./format.js";
import { showNotice } from "./notices.js";
import { renderEvents, renderFigures, renderGaps, renderPanel } from "./widgets.js";

const exportPageSize = 10_000;
const periods = { 1: "1 hour", 6: "6 hours", 24: "24 hours", 168: "7 days", 720: "30 days" };
const defaultHours = "1";

/** @param {Route} route @param {string} [format] @returns {Promise<StormReport>} */
function fetchReport({ hours = defaultHours }, format) {
  return callConsole("GetReport", { fromUnixMs: Date.now() - Number(hours) * 3_600_000, format });
}

/** @param {Route} route @param {object} request @returns {Promise<EventPage>} */
function fetchEvents({ audit, filter }, request) {
  return callConsole("ListEvents", { writesOnly: Boolean(audit), filter, ...request });
}

/** Returns every event that route selects, as CSV. @param {Route} route */
async function exportEvents(route) {
  let text = "", beforeVersion = "0";
  do {
    const page = await fetchEvents(route, { csv: true, limit: exportPageSize, beforeVersion });
    text += text ? page.csv.slice(page.csv.indexOf("\n") + 1) : page.csv; // Each page begins with the column names.
    beforeVersion = page.nextBeforeVersion;
  } while (beforeVersion !== "0");
  return text;
}

/** @param {string} label @param {string} fileName @param {() => Promise<string>} fetchText */
function renderDownload(label, fileName, fetchText) {
  const saveFile = (/** @type {string} */ text) => {
    const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
    Object.assign(document.createElement("a"), { href, download: fileName }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  };
  return node("button", { onclick: () => fetchText().then(saveFile, (error) => showNotice(fileName, "warning", `${fileName} was not saved: ${describeError(error)}`)) }, label);
}

/** @param {Route} route */
function renderFilter(route) {
  return node("input", {
    id: "event-filter", type: "search", "aria-label": "Filter", placeholder: "Filter: person, tag, switch…", value: route.filter, maxlength: 60,
    onchange: () => { location.hash = formatRoute({ ...route, filter: getValue("event-filter"), before: "" }); },
  });
}

/** @param {StormReport} report */
function renderReport(report) {
  return [renderGaps(report.gaps), renderFigures([
    ["Incidents", formatCount(report.incidentCount)], ["Peak customers out", formatCount(report.peakCustomersOut)],
    ["Customer-minutes", formatCount(report.customerMinutes)], ["Minutes avoided, estimated", formatCount(report.customerMinutesAvoided)],
    ["Momentary interruptions", formatCount(report.momentaryCustomers)], ["SAIDI", `${report.saidiMinutes.toFixed(3)} min`],
    ["SAIFI", report.saifi.toFixed(4)], ["MAIFI", report.maifi.toFixed(4)],
  ]), report.carriedCustomers !== "0" && node("p.empty", null,
    `${formatCount(report.carriedCustomers)} customers were already out when the period began. Their minutes within it count, and SAIFI and MAIFI leave them to the earlier period.`)];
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
    fetchReport(route).catch(describeError), fetchEvents(route, { beforeVersion: route.before }),
  ]),
  renderContent: ([report, page], { route }) => [
    node("div.title", null, node("h1", null, "History"), node("span", null),
      node("div.selector", null, Object.entries(periods).map(([hours, label]) => renderChoice({ ...route, hours }, hours === (route.hours ?? defaultHours), label)))),
    renderPanel("Storm report", node("div.buttons", null,
      ["HTML", "CSV"].map((format) => renderDownload(`Download ${format}`, `storm-report.${format.toLowerCase()}`, async () => (await fetchReport(route, `FORMAT_${format}`)).document))),
    typeof report === "string" ? node("p.empty", null, report) : renderReport(report)),
    renderPanel("Events", [renderFilter(route), node("div.selector", null,
      renderChoice({ ...route, audit: "", before: "" }, !route.audit, "All"), renderChoice({ ...route, audit: "1", before: "" }, Boolean(route.audit), "Audit log")),
    renderDownload("Export CSV", route.audit ? "audit-log.csv" : "events.csv", () => exportEvents(route))],
    renderEvents(page, true), page.nextBeforeVersion !== "0" && node("p", null, node("a", { href: formatRoute({ ...route, before: page.nextBeforeVersion }) }, "Older events"))),
  ],
};
