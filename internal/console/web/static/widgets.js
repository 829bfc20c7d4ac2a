// Elements that several views share.

import { buildModeChange, convertNextAction, modes, nameArea } from "./actions.js";
import { selectAction } from "./confirmation.js";
import { createNode as node } from "./dom.js";
import { formatCount, formatEnum, formatInstant, formatQuantity, formatRoute } from "./format.js";

/** @param {string} title @param {Child} tools @param {Child[]} content */
export function renderPanel(title, tools, ...content) {
  return node("section.panel", { "data-key": title, "aria-label": title }, node("div.panel-head", null, node("h2", null, title), tools), node("div.panel-body", null, content));
}

/** @param {string[]} headings @param {Child[][]} rows @param {string} emptyText @param {string[]} [keys] The identity of each row. */
export function renderTable(headings, rows, emptyText, keys) {
  if (rows.length === 0) return node("p.empty", null, emptyText);
  return node("table", null,
    node("thead", null, node("tr", null, headings.map((heading) => node("th", null, heading)))),
    node("tbody", null, rows.map((cells, index) => node("tr", { "data-key": keys?.[index] }, cells.map((cell) => node("td", null, cell))))));
}

/** The page size of each kind of list, by the route parameter that holds its page number. Every refresh patches all rendered items. */
const pageSizes = { page: 200, tilePage: 1000, alarmPage: 200 };

/** Returns the items of the page that route selects. @param {Route} route @param {keyof typeof pageSizes} parameter @param {number} [itemCount] */
export function getPageRange(route, parameter, itemCount = 2 ** 31) {
  const limit = pageSizes[parameter];
  const current = Math.max(1, Math.min(Math.ceil(itemCount / limit), Math.trunc(Number(route[parameter])) || 1));
  return { offset: (current - 1) * limit, limit };
}

/** Renders the links to the other pages of a list. @param {Route} route @param {keyof typeof pageSizes} parameter @param {number} itemCount @param {{offset: number, limit: number}} [range] */
export function renderPagination(route, parameter, itemCount, { offset, limit } = getPageRange(route, parameter)) {
  const pageCount = Math.ceil(itemCount / limit), current = offset / limit + 1;
  const links = Object.entries({ First: 1, Previous: current - 1, Next: current + 1, Last: pageCount }).map(([label, target]) =>
    target !== current && target >= 1 && target <= pageCount && node("a", { "data-key": label, href: formatRoute({ ...route, [parameter]: String(target) }) }, label));
  return Math.max(pageCount, current) > 1 && node("div.pagination", { "data-key": parameter },
    offset < itemCount && `${formatCount(offset + 1)} to ${formatCount(Math.min(offset + limit, itemCount))} of ${formatCount(itemCount)}`, node("div.selector", null, links));
}

/**
 * Renders the page of items that route selects, after links to the other pages.
 * @template T @param {Route} route @param {keyof typeof pageSizes} parameter @param {T[]} items @param {(pageItems: T[]) => Child} renderItems
 */
export function renderPagedList(route, parameter, items, renderItems) {
  const range = getPageRange(route, parameter, items.length);
  return [renderPagination(route, parameter, items.length, range), renderItems(items.slice(range.offset, range.offset + range.limit))];
}

/** @param {[string, Child][]} figures */
export function renderFigures(figures) {
  return node("dl.figures", null, figures.map(([label, value]) => node("div", null, node("dt", null, label), node("dd", null, value))));
}

/** Keeps a line from breaking at the hyphen in an id such as f7-b65. @param {string} text */
export function keepIdsWhole(text) {
  return text.split(/(\b\w{1,12}-\w{0,11}\d\b)/).map((part, index) => index % 2 ? node("span.id", null, part) : part);
}

/** A labelled state. @param {string} tone A class of console.css, or "" for a normal state. @param {string} text */
export function renderChip(tone, text) {
  return node("span.chip", { class: tone }, text);
}

/** @type {Record<Priority, {rank: string, outline: string} | null>} */
const priorityShapes = {
  PRIORITY_UNSPECIFIED: null,
  PRIORITY_HIGH: { rank: "1", outline: "M2 2h16v16H2z" },
  PRIORITY_MEDIUM: { rank: "2", outline: "M10 0l10 19H0z" },
  PRIORITY_LOW: { rank: "3", outline: "M10 0l10 10-10 10L0 10z" },
};

/** Shows a priority by shape, number and colour. @param {Priority} priority */
export function renderPriority(priority) {
  const shape = priorityShapes[priority];
  return shape && node("svg.priority", { class: formatEnum(priority), viewBox: "0 0 20 20", role: "img", "aria-label": `${formatEnum(priority)} priority` },
    node("path", { d: shape.outline }), node("text", { x: 10, y: priority === "PRIORITY_MEDIUM" ? 17 : 14 }, shape.rank));
}

/** A button that selects action for confirmation. It never turns into the button of another action. @param {Context} context @param {Action} action @param {string | false} [className] */
export function renderControl(context, action, className) {
  return node("button.control", { "data-key": `${action.label}/${action.title}`, class: className, disabled: !context.canOperate, onclick: () => selectAction(action) }, action.label);
}

/** Says what to do next, with the controls that do it. @param {Context} context @param {NextAction | undefined} next */
export function renderNextAction(context, next) {
  return next && node("div.next", null, node("span", null, keepIdsWhole(next.text)), convertNextAction(next, context.session).map((action) => renderControl(context, action)));
}

/** @param {Context} context @param {Mode} current @param {Area} area */
export function renderModeSelector(context, current, area) {
  return node("div.selector", { role: "group", "aria-label": `Mode of ${nameArea(area)}` }, modes.map((mode) =>
    renderControl(context, buildModeChange(area, mode), mode === current && (mode === "MODE_AUTOMATIC" ? "current" : "current notice"))));
}

/** @param {string} feeder @param {Route} [selection] */
export function renderFeederLink(feeder, selection) {
  return feeder && node("a", { href: formatRoute({ view: "feeder", feeder, ...selection }) }, feeder);
}

/** @param {AreaSummary} summary */
export function describeArea({ customersOut, incidentCount, faultCount, customersUnknown }) {
  return [
    incidentCount + customersOut > 0 &&
      `${formatQuantity(customersOut, "customer")} out in ${incidentCount > 0 ? formatQuantity(incidentCount, "incident") : "a transfer"}`,
    faultCount > 0 && `${formatQuantity(faultCount, "fault")} to repair`, customersUnknown > 0 && `supply unknown for ${formatQuantity(customersUnknown, "customer")}`,
  ].filter(Boolean).join(", ") || "no outage is reported";
}

/** A tile of a substation or a feeder. It is plain grey while the area is normal. @param {Partial<AreaSummary>} summary @param {Route} route */
export function renderTile(summary, route) {
  const unknown = summary.customersUnknown && `${formatCount(summary.customersUnknown)} unknown`;
  const notes = [
    summary.faultCount && formatQuantity(summary.faultCount, "fault"),
    summary.customersOut && unknown,
    summary.mode && summary.mode !== "MODE_AUTOMATIC" && formatEnum(summary.mode),
    summary.silentCount && `${summary.silentCount} silent`,
    summary.heldSwitchCount && `${summary.heldSwitchCount} held`,
    summary.tagCount && `${summary.tagCount} tagged`,
    summary.restrictedFeederCount && `${summary.restrictedFeederCount} not auto`,
    summary.offNormalCount && `${summary.offNormalCount} off normal`,
  ].filter(Boolean).join(", ");
  return node("a.tile", { href: formatRoute(route), class: summary.priority && priorityShapes[summary.priority] && formatEnum(summary.priority), title: `${summary.id} ${notes}` },
    node("span.tile-name", null, summary.id), summary.priority && renderPriority(summary.priority),
    node("b", null, summary.customersOut ? `${formatCount(summary.customersOut)} out` : unknown || ""), node("small", null, notes));
}

/** @param {HistoryGap} gap */
export function describeGap(gap) {
  return gap.openEnded ? `This replica cannot prove its view, so its history may lack every version from ${gap.firstVersion} on.`
    : `This replica's history lacks versions ${gap.firstVersion} to ${gap.lastVersion}, before ${formatInstant(gap.toUnixMs)}.`;
}

/** @param {HistoryGap[]} gaps */
export function renderGaps(gaps) {
  return gaps.map((gap) => node("p.gap", null, renderChip("medium", "Gap"), ` ${describeGap(gap)}`));
}

/** @param {EventPage | string} page The events, or the error of their request. @param {boolean} hasLinks Adds the incident and feeder columns. */
export function renderEvents(page, hasLinks) {
  if (typeof page === "string") return node("p.gap", null, renderChip("medium", "Error"), ` The events are unavailable: ${page}`);
  return [renderGaps(page.gaps), renderTable(hasLinks ? ["Time", "Incident", "Feeder", "Event"] : ["Time", "Event"], page.events.map((event) => [
    node("time", null, formatInstant(event.unixMs)),
    ...(hasLinks ? [
      event.incident !== "0" && node("a", { href: formatRoute({ view: "feeder", feeder: event.feeder, incident: event.incident }) }, event.incident),
      renderFeederLink(event.feeder),
    ] : []),
    // Earlier releases stored no sentence for a write.
    node("span.text", null, event.text, event.text.endsWith(` called ${event.action}`) && [" ", node("code", null, event.request)], event.reason && [" ", node("q", null, event.reason)]),
  ]), "No events.", page.events.map(({ version, sequence }) => `${version}/${sequence}`))];
}
