// The view of the history: the storm report, the events and the audit log.

import { callConsole, describeError } from "./api.js";
import { createNode as node, getValue } from "./dom.js";
import { formatClock, formatCount, formatRoute } from "./format.js";
import { showNotice } from "./notices.js";
import { describeGap, renderEvents, renderFigures, renderGaps, renderPanel } from "./widgets.js";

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

/** Returns every event that route selects, as CSV. @param {Route} route @returns {Promise<ExportedFile>} */
async function exportEvents(route) {
  const gaps = [];
  let text = "", beforeVersion = "0";
  do {
    const page = await fetchEvents(route, { csv: true, limit: exportPageSize, beforeVersion });
    text += text ? page.csv.slice(page.csv.indexOf("\n") + 1) : page.csv; // Each page begins with the column names.
    gaps.push(...page.gaps);
    beforeVersion = page.nextBeforeVersion;
  } while (beforeVersion !== "0");
  return { document: text, gaps };
}

/** @param {string} label @param {string} fileName @param {() => Promise<ExportedFile>} fetchFile */
function renderDownload(label, fileName, fetchFile) {
  const saveFile = (/** @type {ExportedFile} */ file) => {
    const href = URL.createObjectURL(new Blob([file.document], { type: "application/octet-stream" }));
    Object.assign(document.createElement("a"), { href, download: fileName }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
    if (file.gaps.length > 0) showNotice(fileName, "warning", `${fileName} is incomplete. ${[...new Set(file.gaps.map(describeGap))].join(" ")}`);
  };
  return node("button", { onclick: () => fetchFile().then(saveFile, (error) => showNotice(fileName, "warning", `${fileName} was not saved: ${describeError(error)}`)) }, label);
}

/** Returns route with the text of the filter's input, which Enter may not have submitted. @param {Route} route @returns {Route} */
function addTypedFilter(route) {
  const filter = getValue("event-filter");
  return filter === (route.filter ?? "") ? route : { ...route, filter, before: "" };
}

/** Navigates to the result of addTypedFilter, and returns it. @param {Route} route */
function submitFilter(route) {
  const filtered = addTypedFilter(route);
  location.hash = formatRoute(filtered);
  return filtered;
}

/** A loss of focus must not submit the filter: that would replace the target of the click that causes it. @param {Route} route */
function renderFilter(route) {
  return node("input", {
    id: "event-filter", type: "search", "aria-label": "Filter", placeholder: "Filter: person, tag, switch…", value: route.filter, maxlength: 60,
    onkeydown: (/** @type {KeyboardEvent} */ event) => { if (event.key === "Enter") submitFilter(route); },
    // This serves the input's clear button. The event also follows Enter, when the input may have left the page.
    onsearch: (/** @type {{target: HTMLInputElement}} */ event) => { if (event.target.value === "") submitFilter(route); },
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
    `${formatCount(report.carriedCustomers)} customers were already out when the period began. Their minutes within it count, and SAIFI and MAIFI leave them to the earlier period.`),
  report.unidentifiedFuseCount > 0 && node("p.empty", null,
    `Interruptions of unknown length, which no figure counts: ${formatCount(report.unidentifiedFuseCount)}. ` +
    "Each time, a fuse may have blown, and nobody has reported which.")];
}

/** @param {Route} route @param {boolean} isCurrent @param {string} label */
function renderChoice(route, isCurrent, label) {
  const updateLink = (/** @type {{currentTarget: HTMLAnchorElement}} */ event) => { event.currentTarget.href = formatRoute(addTypedFilter(route)); };
  return node("a", { href: formatRoute(route), class: isCurrent && "current", onclick: updateLink }, label);
}

/** @type {View<[StormReport | string, EventPage | string, number]>} */
export const historyView = {
  isLive: false,
  reloadMs: 5000,
  loadData: (route) => Promise.all([
    fetchReport(route).catch(describeError), fetchEvents(route, { beforeVersion: route.before }).catch(describeError), Date.now(),
  ]),
  renderContent: ([report, page, loadedAt], { route }) => [
    node("div.title", null, node("h1", null, "History"), node("span", null, `As of ${formatClock(loadedAt)}`),
      node("div.selector", null, Object.entries(periods).map(([hours, label]) => renderChoice({ ...route, hours }, hours === (route.hours ?? defaultHours), label)))),
    renderPanel("Storm report", node("div.buttons", null,
      ["HTML", "CSV"].map((format) => renderDownload(`Download ${format}`, `storm-report.${format.toLowerCase()}`, () => fetchReport(route, `FORMAT_${format}`)))),
    typeof report === "string" ? node("p.empty", null, report) : renderReport(report)),
    renderPanel("Events", [renderFilter(route), node("div.selector", null,
      renderChoice({ ...route, audit: "", before: "" }, !route.audit, "All"), renderChoice({ ...route, audit: "1", before: "" }, Boolean(route.audit), "Audit log")),
    renderDownload("Export CSV", route.audit ? "audit-log.csv" : "events.csv", () => exportEvents(submitFilter(route)))],
    renderEvents(page, true),
    typeof page !== "string" && page.nextBeforeVersion !== "0" && node("p", null, renderChoice({ ...route, before: page.nextBeforeVersion }, false, "Older events"))),
  ],
};
