// The details and the controls of the selected segment or switch, and of plans.

import { getSegmentState, holdsFault, listSwitchNotes } from "./diagram.js";
import { createNode as node } from "./dom.js";
import { formatClock, formatCount, formatEnum } from "./format.js";
import { renderChip, renderControl, renderPanel } from "./widgets.js";

/** @type {Record<string, string>} */
const segmentTones = { faulted: "high", dead: "medium", unknown: "low", backfed: "notice" };

/** @param {SegmentDetail} segment */
export function renderSegmentChips(segment) {
  const [state, label] = getSegmentState(segment);
  return [renderChip(segmentTones[state] ?? "", label || "live"), segment.tagged && renderChip("tagged", "tagged")];
}

/** @param {Context} context @param {SegmentDetail} segment */
function renderSegmentControls(context, segment) {
  const bus = segment.id;
  /** @param {string} label @param {boolean} returnToNormal */
  const renderRepair = (label, returnToNormal) => renderControl(context, label, {
    title: `Report ${bus} repaired`, method: "ReportRepair", request: { bus, returnToNormal },
    consequence: `You state that it holds no fault. Unless it is tagged or held, it may be energized at once.${returnToNormal ? " The feeder then returns to normal, which briefly interrupts the customers on ties." : ""}`,
  });
  return renderPanel(`Segment ${bus}`, renderSegmentChips(segment),
    node("p", null, `${formatCount(segment.customers)} customers, ${formatCount(segment.kw)} kW. `,
      segment.dead ? `Dead since ${formatClock(segment.deadSinceUnixMs)}${segment.detail && `: ${segment.detail}`}.` : segment.supplier && `Supplied by ${segment.supplier}.`),
    node("div.buttons", null,
      renderControl(context, "Place tag", {
        title: `Tag ${bus}: do not energize`, method: "PlaceTag", request: { bus }, needsReason: true,
        consequence: "No close will energize the segment. The tag does not de-energize it, and protects a crew only once it shows as confirmed.",
      }),
      segment.dead && [renderRepair("Report repair", false), renderRepair("Repair and return", true)],
      holdsFault(segment) && renderControl(context, "Test for fault", {
        title: `Line-test ${bus}`, method: "ProbeSegment", request: { bus },
        consequence: "If the test finds no fault, the segment is energized. One test is allowed in each outage. Make sure that no crew is at work on it.",
      }),
      segment.held && renderControl(context, "Release hold", {
        title: `Release the hold on ${bus}`, method: "ReleaseHold", request: { bus },
        consequence: "It, and the held segments next to it, may be energized at once.",
      })));
}

/** @param {Context} context @param {SwitchDetail} device */
function renderSwitchControls(context, device) {
  const { id, position, lastKnownPosition, normalPosition, indicatorBad, stuck } = device.state;
  const isKnown = position !== "POSITION_UNKNOWN";
  return renderPanel(`Switch ${id}`, listSwitchNotes(device).map((note) => renderChip("notice", note)),
    node("p", null, `A ${device.kind} between ${device.fromSegment} and ${device.toSegment}, normally ${formatEnum(normalPosition)}. `,
      isKnown ? `It is ${formatEnum(position)} and carries ${device.currentA} A.` : `Its position is unknown; it was last known to be ${formatEnum(lastKnownPosition)}.`),
    node("div.buttons", null,
      renderControl(context, "Open", {
        title: `Open ${id}`, method: "OperateSwitch", request: { switch: id, position: "POSITION_OPEN" },
        consequence: "Customers beyond it lose supply, and are held dead until you close a switch or release the hold.",
      }),
      renderControl(context, "Close", {
        title: `Close ${id}`, method: "OperateSwitch", request: { switch: id, position: "POSITION_CLOSED" },
        consequence: "It energizes its dead side, if the admission check finds no fault, tag, loop or overload.",
      }),
      renderControl(context, "Place tag", {
        title: `Tag ${id}: do not operate`, method: "PlaceTag", request: { switch: id }, needsReason: true,
        consequence: "Once the tag is confirmed, no plan, operator or grant moves the switch. Protection still trips it.",
      }),
      renderControl(context, indicatorBad ? "Indicator is good" : "Indicator is bad", {
        title: `Mark the indicator of ${id} as ${indicatorBad ? "good" : "bad"}`, method: "MarkSwitch",
        request: { switch: id, mark: indicatorBad ? "MARK_INDICATOR_GOOD" : "MARK_INDICATOR_BAD" },
        consequence: `Fault location will ${indicatorBad ? "use" : "ignore"} its fault passage.`,
      }),
      !device.remote && renderControl(context, "Record a move by hand", {
        title: `Record ${id} as ${lastKnownPosition === "POSITION_CLOSED" ? "open" : "closed"}`, method: "MarkSwitch",
        request: { switch: id, mark: lastKnownPosition === "POSITION_CLOSED" ? "MARK_OPEN" : "MARK_CLOSED" },
        consequence: "The switch has no controller, so every later plan relies on this position.",
      }),
      stuck && renderControl(context, "Mark as fixed", {
        title: `Mark ${id} as fixed`, method: "MarkSwitch", request: { switch: id, mark: "MARK_FIXED" }, consequence: "Its stuck flag is cleared, and plans rely on it again.",
      })));
}

/** @param {Context} context @param {FeederDetail} feeder */
export function renderSelection(context, feeder) {
  const segment = feeder.segments.find(({ id }) => id === context.route.segment);
  const device = feeder.switches.find(({ state }) => state.id === context.route.switch);
  if (segment) return renderSegmentControls(context, segment);
  if (device) return renderSwitchControls(context, device);
  return renderPanel("Controls", null, node("p.empty", null, "Select a segment or a switch in the diagram."));
}

/** @param {Step} step */
function describeStep(step) {
  return `${step.position === "POSITION_CLOSED" ? "close" : "open"} ${step.switch}${step.underLoad ? " under load" : ""}`;
}

/** @type {Record<string, string>} */
const stateTones = { STATE_PROPOSED: "high", STATE_RUNNING: "notice", STATE_RELEASED: "notice", STATE_FAILED: "medium" };

/** @param {Context} context @param {Plan} plan */
export function renderPlan(context, plan) {
  const remaining = plan.steps.filter((step) => step.state === "STATE_WAITING").map(describeStep).join(", ");
  /** @param {string} label @param {string} consequence @param {string} [className] */
  const renderDecision = (label, consequence, className) => renderControl(context, label, {
    title: `${label} plan ${plan.id}`, consequence, method: "DecidePlan",
    request: { id: plan.id, version: plan.version, decision: `DECISION_${label.toUpperCase()}` },
  }, className);
  const cancellation = "Its waiting steps are cancelled, and the dead segments that it serves are held until you release them.";
  return node("div.plan", { "data-state": formatEnum(plan.state) },
    node("div.plan-head", null, node("b", null, `Plan ${plan.id}`), node("span", null, `${formatEnum(plan.purpose)}, ${formatClock(plan.createdUnixMs)}`),
      renderChip(stateTones[plan.state] ?? "", formatEnum(plan.state))),
    node("ol", null, plan.steps.map((step) => node("li", null,
      node("div", null, node("span", null, describeStep(step), step.failure && `: ${step.failure}`), renderChip(stateTones[step.state] ?? "", formatEnum(step.state)))))),
    plan.state === "STATE_PROPOSED" && node("div.buttons", null,
      renderDecision("Approve", `These steps run: ${remaining}. Each close is checked again when it is released.`, "primary"), renderDecision("Reject", cancellation)),
    plan.state === "STATE_RUNNING" && node("div.buttons", null, renderDecision("Abort", cancellation)));
}
