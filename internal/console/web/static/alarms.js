// The alarm queue, and the bar that keeps a danger in sight on every view.

import { createNode as node } from "./dom.js";
import { formatCount, formatDuration, formatQuantity, formatRoute } from "./format.js";
import { keepIdsWhole, renderChip, renderNextAction, renderPriority } from "./widgets.js";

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

/** @param {Context} context @param {Alarm} alarm */
export function renderAlarm(context, alarm) {
  return node("div.alarm", { "data-key": alarm.id, "data-kind": alarm.kind, class: alarm.danger && "danger" },
    node("a", { href: formatRoute(getAlarmRoute(alarm)) },
      renderPriority(alarm.priority),
      node("b", null, alarm.feeder || alarm.substation || "System", alarm.incident !== "0" && node("small", null, ` incident ${alarm.incident}`)),
      node("small.extent", null, [alarm.customers > 0 && `${formatCount(alarm.customers)} out`,
        alarm.sinceUnixMs !== "0" && formatDuration(Number(context.overview.unixMs) - Number(alarm.sinceUnixMs))].filter(Boolean).join(", ")),
      node("span.alarm-text", null, keepIdsWhole(alarm.text), " ", alarm.repair && renderRepair(alarm.repair))),
    renderNextAction(context, alarm.nextAction));
}

/** @param {Context} context */
export function renderQueue(context) {
  const { alarms, alarmCount } = context.overview;
  return [
    node("div.panel-head", null, node("h2", null, "Needs a person"), node("span", null, alarms.length < alarmCount ? `${alarms.length} of ${formatCount(alarmCount)}` : alarmCount)),
    alarms.length === 0 ? node("p.empty", null, "Nothing.") : node("div.queue", null, alarms.map((alarm) => renderAlarm(context, alarm))),
  ];
}

/** @param {Context} context */
export function renderDangers(context) {
  return context.overview.alarms.filter((alarm) => alarm.danger).slice(0, maxDangerBars).map((alarm) => node("div.danger-bar", { "data-key": alarm.id },
    node("a", { href: formatRoute(getAlarmRoute(alarm)) }, node("b", null, "DANGER "), alarm.text), renderNextAction(context, alarm.nextAction)));
}
