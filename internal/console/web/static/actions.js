// The operator's writes, as the confirmation dialog takes them. The supervisor's dry run adds their effects.

import { formatEnum } from "./format.js";

const crewLabel = "Crew and work (required)";

/** @param {string} bus @param {string[]} fuses Those that the holder can attest. @param {string[]} switches Likewise. @returns {Action} */
export function buildSegmentTag(bus, fuses = [], switches = []) {
  return {
    label: "Place tag", title: `Tag ${bus}: do not energize`, method: "PlaceTag", request: { bus }, reasonLabel: crewLabel,
    consequence: "No close will energize the segment. The tag protects a crew only once it shows as confirmed, and the segment as dead.",
    choices: [...fuses, ...switches].map((id) => ({ label: `${fuses.includes(id) ? "Fuse" : "Switch"} ${id}`, options: [
      { label: "not attested", request: {} },
      { label: "I attest that it is visibly open", request: { openFuses: [id] } },
    ] })),
  };
}

/** @param {string} bus @returns {Action} */
export function buildLiveLineTag(bus) {
  return {
    label: "Live-line tag", title: `Tag ${bus}: live-line work`, method: "PlaceTag", reasonLabel: crewLabel,
    request: { bus, kind: "KIND_LIVE_LINE" },
    consequence: "Once the tag is confirmed, no reclose or automatic close energizes the segment after a trip.",
  };
}

/** @param {string} id @returns {Action} */
export function buildSwitchTag(id) {
  return {
    label: "Place tag", title: `Tag ${id}: do not operate`, method: "PlaceTag", request: { switch: id }, reasonLabel: crewLabel,
    consequence: "Once the tag is confirmed, no plan, operator or grant moves the switch. Protection still trips it.",
  };
}

/** Returns no action if the caller may not release the tag. @param {string} id @param {string} holder @param {Session} session @returns {Action[]} */
export function buildTagRelease(id, holder, { caller, role }) {
  if (holder === caller) return [{ label: `Release tag ${id}`, title: `Release tag ${id}`, method: "ReleaseTag", request: { id } }];
  return role !== "ROLE_ADMINISTRATOR" ? [] : [{
    label: `Override tag ${id}`, title: `Release tag ${id} of ${holder} by override`, method: "ReleaseTag", request: { id, override: true },
    reasonLabel: `Why ${holder} cannot release it (required)`,
  }];
}

/** @param {string[]} buses @param {string} incident @param {boolean} returnToNormal @returns {Action} */
export function buildRepairReport(buses, incident, returnToNormal, needsFinding = false) {
  const [bus, ...moreBuses] = buses;
  return {
    label: returnToNormal ? "Repair and return" : "Report repair", title: `Report ${buses.join(", ")} repaired`, method: "ReportRepair", request: { bus, moreBuses, incident, returnToNormal },
    consequence: "You state that no fault is left there.",
    choices: [
      { label: "The crew found", isRequired: needsFinding, options: [
        { label: needsFinding ? "select its finding" : "not stated", request: {} },
        ...buses.map((id) => ({
          label: `a fault in ${id}, and repaired it`, request: { finding: "FINDING_FOUND", bus: id, moreBuses: id === bus ? [] : [bus] },
        })),
        { label: "no fault", request: { finding: "FINDING_NOTHING_FOUND" } },
      ] },
      { label: "The crew patrolled", options: [
        { label: buses.length > 1 ? "these segments" : "this segment", request: {} },
        { label: "the zone up to its fuses", request: { extent: "EXTENT_TO_FUSES" } },
        { label: "the zone with every lateral", request: { extent: "EXTENT_ZONE" } },
      ] },
    ],
  };
}

/** @param {string} feeder @returns {Action} */
export function buildReturn(feeder) {
  return { label: "Return to normal", title: `Return ${feeder} to normal`, method: "ReturnToNormal", request: { feeder } };
}

/** @param {string} feeder @returns {Action} */
export function buildReturnWithdrawal(feeder) {
  return { label: "Withdraw return", title: `Withdraw the return of ${feeder} to normal`, method: "ReturnToNormal", request: { feeder, withdraw: true } };
}

/** @param {string} source @returns {Action} */
function buildSourceReturn(source) {
  return {
    label: "Return to normal", title: `Return the feeders of ${source} to normal`, method: "ReturnToNormal",
    request: { source },
  };
}

/** @param {string} source Empty for the whole utility. */
function nameSupplier(source) {
  return source ? `source ${source}` : "the whole utility";
}

/** @param {string} source @param {number} [kw] The allowance in force. @returns {Action} */
export function buildAllowance(source, kw) {
  return {
    label: "Set allowance", title: `Set the load allowance of ${nameSupplier(source)}`, method: "SetAllowance",
    request: { source }, consequence: "It limits every later close, and sheds no load.",
    numberField: { label: "Allowance in kW", value: kw, buildRequest: (value) => ({ kw: value }) },
  };
}

/** @param {string} source @returns {Action} */
export function buildAllowanceRemoval(source) {
  return {
    label: "Clear allowance", title: `Clear the load allowance of ${nameSupplier(source)}`, method: "SetAllowance",
    request: { source, clear: true },
  };
}

/** @param {string} bus @returns {Action} */
export function buildProbe(bus) {
  return {
    label: "Test for fault", title: `Line-test ${bus}`, method: "ProbeSegment", request: { bus }, startsPlan: true,
    consequence: "If the test finds no fault, the segment is energized. One test is allowed in each outage. Make sure that no crew is at work on it.",
  };
}

/** @param {string} bus @param {string} element The segment, or the switch beside it, that is held. @returns {Action} */
export function buildHoldRelease(bus, element) {
  return { label: "Release hold", title: `Release the hold on ${element}`, method: "ReleaseHold", request: { bus } };
}

/** @param {string} id @param {"Open" | "Close"} verb @returns {Action} */
export function buildMove(id, verb) {
  return {
    label: verb, title: `${verb} ${id}`, method: "OperateSwitch", startsPlan: true,
    request: { switch: id, position: verb === "Open" ? "POSITION_OPEN" : "POSITION_CLOSED" },
  };
}

const positionConsequence = "Confirm only after the crew has moved or inspected it. It has no controller, so every later plan relies on this position.";
/** Each mark's label, the end of its title, and its consequence. */
const marks = {
  MARK_INDICATOR_BAD: ["Indicator is bad", "has a bad indicator", "Fault location will no longer rely on it to clear a segment. No known fault is cleared."],
  MARK_INDICATOR_GOOD: ["Indicator is good", "has a good indicator", "Fault location will use its fault passage."],
  MARK_FIXED: ["Mark as fixed", "is fixed", "Its flag for a stuck mechanism or a failed disk is cleared, and plans rely on it again."],
  MARK_OPEN: ["Record as open", "is open", positionConsequence],
  MARK_CLOSED: ["Record as closed", "is closed", positionConsequence],
};

/** @param {string} id @param {keyof marks} mark @returns {Action} */
export function buildMark(id, mark) {
  const [label, fact, consequence] = marks[mark];
  return { label, title: `Record that ${id} ${fact}`, consequence, method: "MarkSwitch", request: { switch: id, mark } };
}

/** @param {string} id @param {string} version @param {"Approve" | "Reject" | "Abort"} verb @returns {Action} */
export function buildDecision(id, version, verb) {
  return {
    label: verb, title: `${verb} plan ${id}`, method: "DecidePlan", request: { id, version, decision: `DECISION_${verb.toUpperCase()}` },
    ...verb === "Approve" && { consequence: "Each close is checked again when it is released.", approvedPlanId: id },
  };
}

/** @param {boolean} stopped @returns {Action} */
export function buildClosingStop(stopped) {
  return {
    method: "SetClosingStopped", request: { stopped }, ...stopped ? {
      label: "Stop all closing", title: "Stop all automatic closing",
      consequence: "No further automatic close is released anywhere. Isolation continues. A close already released may still complete.",
    } : {
      label: "Resume closing", title: "Resume automatic closing",
      consequence: "Every dead segment that is not faulted, tagged or held may be energized at once. Check the tags first.",
    },
  };
}

/** @type {Record<Mode, string>} */
const modeConsequences = {
  MODE_AUTOMATIC: "Faults are isolated and supply is restored with no approval, unless a wider area has a more restrictive mode.",
  MODE_ADVISORY: "Restoration plans wait for an operator's approval.",
  MODE_SUPPLY_ONLY: "The feeders may back up others, and are not restored themselves.",
  MODE_DISABLED: "There is no automatic switching. Protection still trips.",
};
export const modes = /** @type {Mode[]} */ (Object.keys(modeConsequences));

/** @param {Area} area */
export function nameArea({ feeder, substation }) {
  return feeder ? `feeder ${feeder}` : substation ? `substation ${substation}` : "the system";
}

/** @param {Area} area @param {Mode} mode @returns {Action} */
export function buildModeChange({ feeder, substation }, mode) {
  const label = formatEnum(mode);
  return { label, title: `Set ${nameArea({ feeder, substation })} to ${label}`, consequence: modeConsequences[mode], method: "SetMode", request: { mode, feeder, substation } };
}

/** Returns the writes that carry out a next action. @param {NextAction} next @param {Session} session @returns {Action[]} */
export function convertNextAction(next, session) {
  switch (next.kind) {
    case "KIND_PLACE_TAG": return [buildSegmentTag(next.bus)];
    case "KIND_RELEASE_TAG": return buildTagRelease(next.id, next.holder, session);
    case "KIND_REPORT_REPAIR":
      return [buildRepairReport([next.bus, ...next.moreBuses], next.id, true, next.needsFinding)];
    case "KIND_RELEASE_HOLD": return [buildHoldRelease(next.bus, next.switch || next.bus)];
    case "KIND_APPROVE_PLAN": return [buildDecision(next.id, next.version, "Approve"), buildDecision(next.id, next.version, "Reject")];
    case "KIND_ABORT_PLAN": return [buildDecision(next.id, next.version, "Abort")];
    case "KIND_RESUME_CLOSING": return [buildClosingStop(false)];
    case "KIND_SET_AUTOMATIC": return [{ ...buildModeChange(next, "MODE_AUTOMATIC"), label: "Set to automatic" }];
    case "KIND_SET_ALLOWANCE": return [buildAllowance(next.source), buildAllowanceRemoval(next.source)];
    case "KIND_RETURN_SOURCE": return [buildSourceReturn(next.source)];
    case "KIND_OPEN_SWITCH": return [{ ...buildMove(next.switch, "Open"), label: "Open switch" }];
    case "KIND_MARK_FIXED": return [buildMark(next.switch, "MARK_FIXED")];
    case "KIND_MARK_OPEN": return [buildMark(next.switch, "MARK_OPEN"), ...next.needsInspection ? [buildMark(next.switch, "MARK_CLOSED")] : []];
    case "KIND_MARK_CLOSED": return [buildMark(next.switch, "MARK_CLOSED")];
    default: return [];
  }
}
