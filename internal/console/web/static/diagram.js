// The one-line diagram. Every state has its own shape or label besides its colour.

import { createNode as node } from "./dom.js";
import { formatCount, formatEnum, formatRoute } from "./format.js";
import { layOutFeeder } from "./layout.js";
import { getTagState } from "./tags.js";

/** @typedef {import("./layout.js").Cell} Cell */

// Within a cell, the switch is centred at x = 0, and branches leave the conductor at branchX.
const columnWidth = 156, rowHeight = 108, branchX = 116, switchRadius = 9, maxLabelLength = 13, maxFeederLength = 8;
/** A row begins this far above its conductor. */
const rowTop = 46;
/** A longer line under a switch would reach the tag of its segment. */
const maxNoteLineLength = 9;
/** The source takes only the right part of its cell. */
const leftEdge = 20;
/** A diagram up to this width shrinks to fit. A wider one scrolls, and also gets a miniature. */
const maxUnscrolledWidth = 1100;

/** @param {SegmentDetail} segment */
export function holdsFault(segment) {
  return segment.condition !== "" && segment.condition !== "repaired";
}

/** Returns the class and the label of a segment's state. @param {SegmentDetail} segment @returns {[string, string]} */
export function getSegmentState(segment) {
  if (holdsFault(segment)) return ["faulted", segment.condition + (segment.unknown ? ", unknown" : segment.held ? ", held" : "")];
  if (!segment.feeder && segment.cause === "source_lost") return ["unknown", "lost"];
  if (segment.unknown) return ["unknown", segment.dead ? "unknown, was dead" : "unknown"];
  if (segment.dead) return ["dead", segment.held ? "dead, held" : "dead"];
  return segment.supplier && segment.supplier !== segment.feeder ? ["backfed", `via ${segment.supplier}`] : ["live", ""];
}

/** Names the open switching order of an element, or returns "". @param {{orderId: string}} element */
export function formatOrder({ orderId }) {
  return Number(orderId) > 0 ? `order ${orderId}` : "";
}

/** Lists what is abnormal about a switch, most important first. @param {SwitchDetail} device */
export function listSwitchNotes(device) {
  const { state, inDoubt, tripped, held, remote } = device;
  const isKnown = state.position !== "POSITION_UNKNOWN";
  return /** @type {string[]} */ ([
    state.unblockedTagIds?.length > 0 && "block not confirmed", state.reclosing === "RECLOSING_IN_SEQUENCE" && "reclosing",
    inDoubt && "in doubt", !isKnown && (remote ? "unknown" : `manual, ${formatEnum(state.lastKnownPosition)}`), state.stuck && "stuck", state.diskFailed && "disk failed", state.local && "local",
    state.commandedPosition === "POSITION_OPEN" && "opening", tripped && "tripped", held && "held",
    isKnown && !tripped && state.position !== state.normalPosition && formatEnum(state.position), state.indicatorBad && "bad indicator",
    state.reclosing === "RECLOSING_LOCKED_OUT" && "locked out", state.reclosingBlocked && "reclosing blocked",
    state.onBattery && (state.batteryRemainingS === undefined ? "on battery" : `battery ${Math.ceil(state.batteryRemainingS / 60)} min`),
    formatOrder(device),
  ].filter(Boolean));
}

/** Keeps the end of a long id, which is where ids differ. @param {string} text */
function shortenLabel(text, maxLength = maxLabelLength) {
  return text.length > maxLength ? `…${text.slice(1 - maxLength)}` : text;
}

/** Breaks text into the lines under a switch. @param {string} text */
function renderNote(text) {
  const lines = text.match(new RegExp(`\\S(.{0,${maxNoteLineLength - 1}}|\\S*)( |$)`, "g")) ?? [];
  return node("text.state", { y: 35 }, lines.map((line, index) => node("tspan", { x: 0, dy: index && 10 }, line)));
}

/** @param {Tag[]} tags Those on one element. @param {number} x @param {number} y */
function renderTagSymbol(tags, x, y) {
  const state = getTagState(tags);
  if (!state) return null;
  const width = 9 + 6 * state.symbol.length;
  return node("g.tag", { class: state.tone, transform: `translate(${x} ${y})` },
    node("path", { d: `M${-width / 2 - 6} 0l7-7h${width}v14h${-width}z` }), node("text", { y: 3.5 }, state.symbol));
}

/** @param {Cell} cell @param {Route} route @param {FeederDetail} detail */
function renderSegment({ segment, parent, children, row, isTie }, route, { feeder, tags }) {
  const [stateClass, stateLabel] = getSegmentState(segment), centre = 70;
  const lastBranch = children.at(-1), end = children.length ? columnWidth - switchRadius : branchX - 8;
  const path = `M${parent ? switchRadius : 82} 0H${isTie ? 40 : end}` + children.slice(1).map((child) => `M${branchX} ${(child.row - row) * rowHeight}H${end}`).join("") +
    (lastBranch && lastBranch.row > row ? `M${branchX} 0V${(lastBranch.row - row) * rowHeight + 2}` : "");
  const isForeign = segment.feeder !== feeder && segment.feeder !== "";
  const href = formatRoute(isForeign ? { view: "feeder", feeder: segment.feeder, segment: segment.id } : { ...route, segment: segment.id, switch: "" });
  return node("a.segment", { href, class: `${stateClass}${route.segment === segment.id ? " selected" : ""}`, "data-segment": segment.id, "data-state": stateClass },
    node("title", null, `${segment.id}: ${stateLabel || "live"}, ${formatCount(segment.customers)} customers, ${formatCount(segment.kw)} kW`),
    node("rect.target", { x: 26, y: -36, width: 88, height: 76, rx: 3 }),
    node("path.conductor", { d: path }), node("path.core", { d: path }),
    !parent && [node("circle.winding", { cx: 52, r: 12 }), node("circle.winding", { cx: 69, r: 12 })],
    isTie && [node("path.neighbour", { d: "M40 -10h58l10 10-10 10h-58z" }), node("text.name", { x: centre + 2, y: 4 }, isForeign ? shortenLabel(segment.feeder, maxFeederLength) : "loop")],
    node("text", { class: !isTie && "name", x: parent ? centre : 60, y: parent && !isTie ? -23 : -17 }, shortenLabel(segment.id)),
    parent && !isTie && node("text", { x: centre, y: -10 }, segment.customers > 0 ? `${formatCount(segment.customers)} cust.` : `${formatCount(segment.kw)} kW`),
    stateClass === "faulted" && !isTie && node("path.bolt", { d: "M108 -17l-12 19h7l-3 15 13-20h-7l5-14z" }),
    parent && node("text.state", { x: centre, y: isTie ? 23 : 18 }, stateClass === "backfed" ? `via ${shortenLabel(segment.supplier, maxFeederLength)}` : stateLabel),
    formatOrder(segment) && node("text.state.order", { x: centre, y: -35 }, formatOrder(segment)),
    renderTagSymbol(tags.filter((tag) => tag.segment === segment.id), centre + 8, stateLabel || isTie ? 32 : 16));
}

/** @param {Cell} cell @param {SwitchDetail} device @param {Route} route @param {Tag[]} tags */
function renderSwitch(cell, device, route, tags) {
  const { state, kind } = device, notes = listSwitchNotes(device), r = switchRadius;
  const position = device.inDoubt ? "doubt" : state.position === "POSITION_UNKNOWN" ? "unknown" : formatEnum(state.position);
  const classes = [position, notes.length > 0 && device.remote && "abnormal", route.switch === state.id && "selected"];
  return node("a.switch", {
    href: formatRoute({ ...route, switch: state.id, segment: "" }), class: classes.filter(Boolean).join(" "), "data-switch": state.id, "data-state": position,
  },
  node("title", null, `${kind} ${state.id}: ${formatEnum(state.position)}; ${[...notes, `normally ${formatEnum(state.normalPosition)}`].join(", ")}`),
  node("rect.target", { x: -30, y: -28, width: 56, height: 68, rx: 3 }),
  kind === "sectionalizer" ? node("circle.body", { r }) : node("rect.body", { x: -r, y: -r, width: 2 * r, height: 2 * r }),
  position === "doubt" && node("path.half", { d: "M-6 6L6 -6V6z" }),
  node("text.letter", { y: 4 }, position === "unknown" ? "?" : { breaker: "B", recloser: "R", fuse: "F" }[kind]),
  node("text", { y: 23 }, shortenLabel(state.id)),
  renderNote(notes.filter((note, index) => index === 0 || note === "held").join(", ")),
  device.orderId !== "0" && node("rect.order", { x: -r - 4, y: -r - 4, width: 2 * r + 8, height: 2 * r + 8, rx: 4 }),
  device.passageToward && node("path.passage", { d: device.passageToward === cell.segment.id ? "M-11 -20h12v-4l10 6-10 6v-4h-12z" : "M11 -20h-12v-4l-10 6 10 6v-4h12z" }),
  renderTagSymbol(tags.filter((tag) => tag.switch === state.id), 0, device.passageToward ? -33 : -20));
}

/** @param {FeederDetail} feeder @param {Route} route */
export function renderDiagram(feeder, route) {
  const cells = layOutFeeder(feeder);
  const width = columnWidth * Math.max(...cells.map((cell) => cell.column)) + branchX + 16 - leftEdge;
  const height = rowHeight * (1 + Math.max(...cells.map((cell) => cell.row)));
  const viewBox = `${leftEdge} ${-rowTop} ${width} ${height}`;
  const drawing = cells.map((cell) => node("g", { transform: `translate(${cell.column * columnWidth} ${cell.row * rowHeight})` },
    renderSegment(cell, route, feeder), cell.device && renderSwitch(cell, cell.device, route, feeder.tags)));
  return [
    width > maxUnscrolledWidth && node("svg.diagram.minimap", { viewBox, preserveAspectRatio: "xMinYMid", "aria-label": "The whole feeder" }, drawing),
    node("div.diagram-frame", null, node("svg.diagram", { class: width <= maxUnscrolledWidth && "fitted", width, height, viewBox }, drawing)),
  ];
}

/** Identifies the element that was last scrolled into view. */
let focusKey = "";

/** Brings a new selection, or else a new fault, into the diagram's frame. The user may scroll away afterwards. */
export function scrollDiagram() {
  const frame = document.querySelector(".diagram-frame"), focus = frame?.querySelector(".selected") ?? frame?.querySelector(".faulted");
  const key = focus ? `${focus.getAttribute("data-segment")} ${focus.getAttribute("data-switch")}` : "";
  if (frame && focus && key !== focusKey) {
    const outer = frame.getBoundingClientRect(), inner = /** @type {Element} */ (focus.querySelector(".target")).getBoundingClientRect();
    if (inner.left < outer.left || inner.right > outer.right) frame.scrollBy(inner.left - outer.left - outer.width / 2, 0);
    if (inner.top < outer.top || inner.bottom > outer.bottom) frame.scrollBy(0, inner.top - outer.top - outer.height / 2);
  }
  focusKey = key;
}

export function renderLegend() {
  /** @param {string} className @param {string} label @param {Child[]} symbol */
  const renderEntry = (className, label, ...symbol) =>
    node("span", null, node("svg.diagram", { width: 26, height: 20, viewBox: "-13 -10 26 20" }, node("g", { class: className }, symbol)), label);
  const line = [node("path.conductor", { d: "M-12 0h24" }), node("path.core", { d: "M-12 0h24" })], body = node("circle.body", { r: 7 });
  return node("div.legend", null,
    Object.entries({ live: "live", backfed: "fed by a tie", dead: "dead", faulted: "fault", unknown: "unknown" }).map(([state, label]) => renderEntry(`segment ${state}`, label, line)),
    renderEntry("switch closed", "closed", body), renderEntry("switch open", "open", body),
    renderEntry("switch doubt abnormal", "in doubt", body, node("path.half", { d: "M-5 5L5 -5V5z" })),
    renderEntry("switch", "under an order", node("rect.order", { x: -8, y: -8, width: 16, height: 16, rx: 4 })),
    renderEntry("switch", "fault current", node("path.passage", { d: "M-11 -2h12v-4l10 6-10 6v-4h-12z" })));
}
