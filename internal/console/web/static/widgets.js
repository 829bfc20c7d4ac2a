// Elements that several views share.

import { selectAction } from "./confirmation.js";
import { createNode as node } from "./dom.js";
import { formatCount, formatEnum, formatInstant, formatRoute } from "./format.js";

/** @param {string} title @param {Child} tools @param {Child[]} content */
export function renderPanel(title, tools, ...content) {
  return node("section.panel", { "aria-label": title }, node("div.panel-head", null, node("h2", null, title), tools), node("div.panel-body", null, content));
}

/** @param {string[]} headings @param {Child[][]} rows @param {string} emptyText */
export function renderTable(headings, rows, emptyText) {
  if (rows.length === 0) return node("p.empty", null, emptyText);
  return node("table", null,
    node("thead", null, node("tr", null, headings.map((heading) => node("th", null, heading)))),
    node("tbody", null, rows.map((cells) => node("tr", null, cells.map((cell) => node("td", null, cell))))));
}

/** @param {[string, Child][]} figures */
export function renderFigures(figures) {
  return node("dl.figures", null, figures.map(([label, value]) => node("div", null, node("dt", null, label), node("dd", null, value))));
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

/** A button that selects action for confirmation. @param {Context} context @param {string} label @param {Action} action @param {string} [className] */
export function renderControl(context, label, action, className) {
  return node("button.control", { class: className, disabled: !context.canOperate, onclick: () => selectAction(action) }, label);
}

/** @type {Record<Mode, string>} */
const modeConsequences = {
  MODE_AUTOMATIC: "Faults are isolated and supply is restored with no approval, unless a wider area has a more restrictive mode.",
  MODE_ADVISORY: "Restoration plans wait for an operator's approval.",
  MODE_SUPPLY_ONLY: "The feeders may back up others, and are not restored themselves.",
  MODE_DISABLED: "There is no automatic switching. Protection still trips.",
};

/** @param {Context} context @param {Mode} current @param {string} areaName @param {{feeder?: string, substation?: string}} area */
export function renderModeSelector(context, current, areaName, area) {
  return node("div.selector", { role: "group", "aria-label": `Mode of ${areaName}` }, Object.entries(modeConsequences).map(([mode, consequence]) =>
    renderControl(context, formatEnum(mode), { title: `Set ${areaName} to ${formatEnum(mode)}`, consequence, method: "SetMode", request: { mode, ...area } },
      mode !== current ? undefined : mode === "MODE_AUTOMATIC" ? "current" : "current notice")));
}

/** @param {string} feeder @param {Route} [selection] */
export function renderFeederLink(feeder, selection) {
  return feeder && node("a", { href: formatRoute({ view: "feeder", feeder, ...selection }) }, feeder);
}

/** A tile of a substation or a feeder. It is plain grey while the area is normal. @param {Partial<AreaSummary>} summary @param {Route} route */
export function renderTile(summary, route) {
  const notes = [
    summary.mode && summary.mode !== "MODE_AUTOMATIC" && formatEnum(summary.mode),
    summary.silentCount && `${summary.silentCount} silent`,
    summary.tagCount && `${summary.tagCount} tagged`,
    summary.restrictedFeederCount && `${summary.restrictedFeederCount} not auto`,
    summary.offNormalCount && `${summary.offNormalCount} off normal`,
  ].filter(Boolean).join(", ");
  return node("a.tile", { href: formatRoute(route), class: summary.priority && priorityShapes[summary.priority] && formatEnum(summary.priority), title: `${summary.id} ${notes}` },
    node("span.tile-name", null, summary.id), summary.priority && renderPriority(summary.priority),
    node("b", null, summary.customersOut ? `${formatCount(summary.customersOut)} out` : ""), node("small", null, notes));
}

/** @param {HistoryGap[]} gaps */
export function renderGaps(gaps) {
  return gaps.map((gap) => node("p.gap", null, renderChip("medium", "Gap"),
    ` This replica's history lacks versions ${gap.firstVersion} to ${gap.lastVersion}, before ${formatInstant(gap.toUnixMs)}.`));
}

/** @param {EventPage} page @param {boolean} hasLinks Adds the incident and feeder columns. */
export function renderEvents(page, hasLinks) {
  return [renderGaps(page.gaps), renderTable(hasLinks ? ["Time", "Incident", "Feeder", "Event"] : ["Time", "Event"], page.events.map((event) => [
    node("time", null, formatInstant(event.unixMs)),
    ...(hasLinks ? [
      event.incident !== "0" && node("a", { href: formatRoute({ view: "feeder", feeder: event.feeder, incident: event.incident }) }, event.incident),
      renderFeederLink(event.feeder),
    ] : []),
    node("span.text", null, event.text, event.request && [" ", node("code", null, event.request)], event.reason && [" ", node("q", null, event.reason)]),
  ]), "No events.")];
}

/** @param {Context} context @param {Tag[]} tags */
export function renderTags(context, tags) {
  return renderTable(["Tag", "On", "Holder", "Reason", "Placed", "State", ""], tags.map((tag) => {
    const target = tag.bus ? `bus ${tag.bus}` : `switch ${tag.switch}`, isOwn = tag.holder === context.session.caller;
    return [
      tag.id, target, tag.holder, node("span.text", null, tag.reason), node("time", null, formatInstant(tag.placedUnixMs)),
      tag.confirmed ? renderChip("tagged", "Confirmed") : renderChip("medium", "Not confirmed"),
      (isOwn || context.session.role === "ROLE_ADMINISTRATOR") && renderControl(context, isOwn ? "Release" : "Override", {
        title: `Release tag ${tag.id} of ${tag.holder} on ${target}`, method: "ReleaseTag", request: { id: tag.id, override: !isOwn }, needsReason: !isOwn,
        consequence: "If no other tag remains, automation may switch and energize here at once. Make sure that the crew is clear.",
      }),
    ];
  }), "No tags.");
}
