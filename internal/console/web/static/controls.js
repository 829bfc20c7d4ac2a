// The details and the controls of the selected segment or switch, and of plans.

import { buildDecision, buildHoldRelease, buildLiveLineTag, buildMark, buildMove, buildProbe, buildRepairReport, buildSegmentTag, buildSwitchTag } from "./actions.js";
import { formatOrder, getSegmentState, holdsFault, listSwitchNotes } from "./diagram.js";
import { createNode as node } from "./dom.js";
import { formatClock, formatCount, formatEnum, formatQuantity } from "./format.js";
import { getTagState } from "./tags.js";
import { renderChip, renderControl } from "./widgets.js";

/** @type {Record<string, string>} */
const segmentTones = { faulted: "high", dead: "medium", unknown: "low", backfed: "notice" };

/** @param {SegmentDetail} segment @param {Tag[]} tags */
export function renderSegmentChips(segment, tags) {
  const [state, label] = getSegmentState(segment), tagState = getTagState(tags.filter((tag) => tag.segment === segment.id));
  return [renderChip(segmentTones[state] ?? "", label || "live"), tagState && renderChip(tagState.tone, tagState.label),
    formatOrder(segment) && renderChip("notice", formatOrder(segment))];
}

/** @param {string} title @param {Child} chips @param {Child} description @param {(Action | false)[]} actions @param {Context} context */
function renderElement(title, chips, description, actions, context) {
  return node("div.selection", { "data-key": title, role: "group", "aria-label": title },
    node("p", null, node("b", null, title), " ", chips, description), node("div.buttons", null, actions.map((action) => action && renderControl(context, action))));
}

/** Lists the fuses between a segment and the controller above it. @param {string} id @param {SwitchDetail[]} switches */
function listFusesAbove(id, switches) {
  const path = new Set(switches.filter((device) => device.toSegment === id && !device.remote));
  for (const { fromSegment } of path) {
    for (const device of switches) if (device.toSegment === fromSegment && !device.remote) path.add(device);
  }
  return [...path].filter(({ kind }) => kind === "fuse").map(({ state }) => state.id);
}

/** Lists the manual switches that are marked open at the edge of a segment's zone. @param {string} id @param {SwitchDetail[]} switches */
function listOpenMarks(id, switches) {
  const manual = switches.filter(({ remote }) => !remote), zone = new Set([id]);
  for (const segment of zone) {
    for (const { fromSegment, toSegment, state } of manual) {
      const sides = [fromSegment, toSegment];
      if (state.lastKnownPosition === "POSITION_CLOSED" && sides.includes(segment)) sides.forEach((side) => zone.add(side));
    }
  }
  return manual
    .filter(({ kind, state }) => kind !== "fuse" && state.lastKnownPosition === "POSITION_OPEN")
    .filter(({ fromSegment, toSegment }) => zone.has(fromSegment) || zone.has(toSegment))
    .map(({ state }) => state.id);
}

/** @param {Context} context @param {SegmentDetail} segment @param {FeederDetail} feeder */
function renderSegmentControls(context, segment, { tags, switches }) {
  const { id, dead, incident, faultSegments, needsFinding } = segment;
  return renderElement(`Segment ${id}`, renderSegmentChips(segment, tags), [
    `${formatQuantity(segment.customers, "customer")}, ${formatCount(segment.kw)} kW. `,
    dead ? `${segment.unknown ? "Its voltage is unknown. It lost supply at" : "Dead since"} ${formatClock(segment.deadSinceUnixMs)}${segment.detail && `: ${segment.detail}`}.`
      : segment.supplier && `${segment.unknown ? "Its voltage is unknown. Last supplied" : "Supplied"} by ${segment.supplier}.`,
  ], [
    buildSegmentTag(id, listFusesAbove(id, switches), listOpenMarks(id, switches)), !dead && buildLiveLineTag(id),
    dead && buildRepairReport([id], incident, false, needsFinding),
    faultSegments.length > 1
      ? { ...buildRepairReport(faultSegments, incident, true, needsFinding),
        label: `Repair all ${faultSegments.length} and return` }
      : dead && buildRepairReport([id], incident, true, needsFinding),
    holdsFault(segment) && buildProbe(id), segment.held && buildHoldRelease(id, id),
  ], context);
}

/** @param {Context} context @param {SwitchDetail} device */
function renderSwitchControls(context, device) {
  const { id, position, lastKnownPosition, normalPosition, indicatorBad, stuck, diskFailed } = device.state;
  const release = device.releaseAction;
  return renderElement(`Switch ${id}`, listSwitchNotes(device).map((note) => renderChip("notice", note)), [
    `A ${device.kind} between ${device.fromSegment} and ${device.toSegment}, normally ${formatEnum(normalPosition)}. `,
    position !== "POSITION_UNKNOWN" ? `It is ${formatEnum(position)} and carries ${device.currentA} A.` : `Its position is unknown; it was last known to be ${formatEnum(lastKnownPosition)}.`,
    release && !release.switch && " Both sides are held, so it stays held until each of those segments is released.",
  ], [
    ...device.remote ? [buildMove(id, "Open"), buildMove(id, "Close")] : [buildMark(id, "MARK_OPEN"), buildMark(id, "MARK_CLOSED")],
    buildSwitchTag(id), device.remote && buildMark(id, indicatorBad ? "MARK_INDICATOR_GOOD" : "MARK_INDICATOR_BAD"), (stuck || diskFailed) && buildMark(id, "MARK_FIXED"),
    release?.switch === id && buildHoldRelease(release.bus, id),
  ], context);
}

/** @param {Context} context @param {FeederDetail} feeder */
export function renderSelection(context, feeder) {
  const segment = feeder.segments.find(({ id }) => id === context.route.segment);
  const device = feeder.switches.find(({ state }) => state.id === context.route.switch);
  if (segment) return renderSegmentControls(context, segment, feeder);
  if (device) return renderSwitchControls(context, device);
  return node("div.selection.empty", null, "Select a segment or a switch for its controls.");
}

/** @param {Step} step */
function describeStep(step) {
  return `${step.position === "POSITION_CLOSED" ? "close" : "open"} ${step.switch}${step.underLoad ? " under load" : ""}`;
}

/** @type {Record<string, string>} */
const stateTones = { STATE_PROPOSED: "high", STATE_RUNNING: "notice", STATE_RELEASED: "notice", STATE_FAILED: "medium" };

/** @param {Context} context @param {Plan} plan */
export function renderPlan(context, plan) {
  /** @type {Record<string, ("Approve" | "Reject" | "Abort")[]>} */
  const decisions = { STATE_PROPOSED: ["Approve", "Reject"], STATE_RUNNING: ["Abort"] };
  return node("div.plan", { "data-key": plan.id, "data-state": formatEnum(plan.state) },
    node("div.plan-head", null, node("b", null, `Plan ${plan.id}`), node("span", null, `${formatEnum(plan.purpose)}, ${formatClock(plan.createdUnixMs)}`),
      decisions[plan.state]?.map((verb) => renderControl(context, buildDecision(plan.id, plan.version, verb))), renderChip(stateTones[plan.state] ?? "", formatEnum(plan.state))),
    plan.restores.length > 0 && node("p", null, `Restores ${plan.restores.map(({ feeder, customers }) => `${formatQuantity(customers, "customer")} on ${feeder}`).join(", ")}.`),
    node("ol", null, plan.steps.map((step) => node("li", null,
      node("div", null, node("span", null, describeStep(step), step.failure && `: ${step.failure}`), renderChip(stateTones[step.state] ?? "", formatEnum(step.state)))))));
}
