// The alarm queue, the paged list of all alarms, and the bar that keeps a danger in sight on every view.

import { callConsole } from "./api.js";
import { createNode as node } from "./dom.js";
import { formatCount, formatDuration, formatQuantity, formatRoute } from "./format.js";
import { getPageRange, keepIdsWhole, renderChip, renderNextAction, renderPagination, renderPanel, renderPriority } from "./widgets.js";

/** The queue has the rest. */
const maxDangerBars = 3;

/** @param {Alarm} alarm @returns {Route} */
function getAlarmRoute({ feeder, substation, incident, segment, switch: switchId, kind }) {
  if (feeder) return { view: "feeder", feeder, incident, segment, switch: switchId };
  if (["source_lost", "source_returned", "allowance"].includes(kind)) {
    return substation ? { view: "substation", substation } : { view: "overview" };
  }
  return { view: kind === "closing_stopped" ? "tags" : "health" };
}

/** @param {Repair} repair */
function renderRepair({ rank, restoredCustomers, restoredKw, restoredWeight, pairedSegment, waitingCustomers, obstacles }) {
  const needs = obstacles.map(({ text }) => text).join("; ");
  return node("span.repair", null, renderChip("rank", `Repair ${rank}`), `restores ${formatQuantity(restoredCustomers, "customer")} (${formatCount(restoredKw)}\u00a0kW)`,
    restoredWeight > restoredKw + 1 && ", with priority load", pairedSegment && `, together with ${pairedSegment}`, rank > 1 && ", after the repairs ranked above it",
    needs && keepIdsWhole(waitingCustomers > 0 ? `. Supply for ${formatCount(waitingCustomers)} more needs ${needs}` : `. That also needs ${needs}`));
}

/** @param {Context} context @param {Alarm} alarm @param {boolean} [continuesGroup] */
export function renderAlarm(context, alarm, continuesGroup = false) {
  return node("div.alarm", { "data-key": alarm.id, "data-kind": alarm.kind, class: alarm.danger ? "danger" : continuesGroup && "same-incident" },
    node("a", { href: formatRoute(getAlarmRoute(alarm)) },
      renderPriority(alarm.priority),
      node("b", null, alarm.feeder || alarm.substation || "System", alarm.trunkFault && node("small", null, " trunk"), alarm.incident !== "0" && node("small", null, ` incident ${alarm.incident}`)),
      node("small.extent", null, [alarm.customers > 0 && `${formatCount(alarm.customers)} out`,
        alarm.sinceUnixMs !== "0" && formatDuration(Number(context.overview.unixMs) - Number(alarm.sinceUnixMs))].filter(Boolean).join(", ")),
      node("span.alarm-text", null, keepIdsWhole(alarm.text), " ", alarm.repair && renderRepair(alarm.repair))),
    renderNextAction(context, alarm.nextAction));
}

/** Puts the alarms of each incident after its most urgent one, with a link to any that alarms lacks. @param {Context} context @param {Alarm[]} alarms */
function renderByIncident(context, alarms) {
  /** @type {Map<string, Alarm[]>} */
  const groups = new Map();
  for (const alarm of alarms) {
    // A danger stays at the top, so it neither joins a group nor starts one.
    const key = alarm.incident === "0" || alarm.danger ? alarm.id : alarm.incident;
    groups.set(key, [...groups.get(key) ?? [], alarm]);
  }
  return [...groups.values()].map((members) => {
    const { incident, incidentAlarmCount, danger } = members[0], missingCount = danger ? 0 : incidentAlarmCount - members.length;
    return [
      members.map((alarm, index) => renderAlarm(context, alarm, index > 0)),
      missingCount > 0 && node("a.more-alarms", { "data-key": `incident/${incident}`, href: formatRoute({ view: "alarms", incident }) },
        `${formatQuantity(missingCount, "more alarm")} of incident ${incident}`),
    ];
  });
}

/** @param {Context} context */
export function renderQueue(context) {
  const { alarms, alarmCount, trunkFaultCount } = context.overview, isWhole = alarms.length === alarmCount;
  const missingTrunkCount = trunkFaultCount - alarms.filter((alarm) => alarm.trunkFault).length;
  return [
    node("div.panel-head", null, node("h2", null, "Needs a person"),
      isWhole ? node("span", null, alarmCount) : node("a", { href: formatRoute({ view: "alarms" }) }, `${alarms.length} of ${formatCount(alarmCount)}`)),
    !isWhole && trunkFaultCount > 0 && node("a.trunk-faults", { href: formatRoute({ view: "alarms", trunk: "1" }) },
      formatQuantity(trunkFaultCount, "trunk fault"), missingTrunkCount > 0 && `, ${formatCount(missingTrunkCount)} not listed here`),
    alarms.length === 0 ? node("p.empty", null, "Nothing.") : node("div.queue", null, renderByIncident(context, alarms)),
  ];
}

/** @type {View<{alarms: Alarm[], totalCount: number}>} */
export const alarmsView = {
  isLive: true,
  reloadMs: 1000,
  loadData: (route) => callConsole("ListAlarms", { ...getPageRange(route, "alarmPage"), incident: route.incident || "0", trunkFaultsOnly: Boolean(route.trunk) }),
  renderContent: ({ alarms, totalCount }, context) => [
    node("div.title", null, node("h1", null, context.route.incident ? `Alarms of incident ${context.route.incident}` : context.route.trunk ? "Trunk faults" : "All alarms")),
    renderPanel("Alarms", node("span", null, formatQuantity(totalCount, "alarm")), renderPagination(context.route, "alarmPage", totalCount),
      alarms.length === 0 ? node("p.empty", null, "No alarm is on this page.") : renderByIncident(context, alarms)),
  ],
};

/** @param {Context} context */
export function renderDangers(context) {
  return context.overview.alarms.filter((alarm) => alarm.danger).slice(0, maxDangerBars).map((alarm) => node("div.danger-bar", { "data-key": alarm.id },
    node("a", { href: formatRoute(getAlarmRoute(alarm)) }, node("b", null, "DANGER "), alarm.text), renderNextAction(context, alarm.nextAction)));
}
