// The status bar and the alarm queue, which every view keeps in sight.

import { createNode as node } from "./dom.js";
import { formatCount, formatDuration, formatEnum, formatRoute } from "./format.js";
import { renderSearch } from "./search.js";
import { renderControl, renderPriority } from "./widgets.js";

const tabs = { overview: "Overview", tags: "Tags", history: "History", health: "Health" };

/** @param {string} id @param {string} label @param {string} value @param {string | false} tone */
function renderStatus(id, label, value, tone) {
  return node("div.status", { id, class: tone }, node("small", null, label), node("b", null, value));
}

/** @param {ClusterView | null} cluster null while no replica answers. */
function renderMajority(cluster) {
  if (!cluster) return renderStatus("majority", "Majority", "No answer", "high");
  const count = `${cluster.reachableReplicas.length} of ${cluster.replicaCount}`;
  if (!cluster.serving) return renderStatus("majority", "Majority", `Lost, ${count}`, "high");
  return renderStatus("majority", "Majority", count, cluster.reachableReplicas.length < cluster.replicaCount && "medium");
}

/** @param {Context} context @param {ClusterView | null} cluster @param {number} ageMs @param {boolean} isStale */
export function renderHeader(context, cluster, ageMs, isStale) {
  const { session, overview, route } = context;
  const age = ageMs === Infinity ? "No data" : ageMs < 10_000 ? `${(ageMs / 1000).toFixed(1)} s` : formatDuration(ageMs);
  const hasData = ageMs < Infinity;
  return [
    node("div.brand", null, node("b", null, "Fenmark"), node("small", null, `${session.caller}, ${formatEnum(session.role)}`)),
    node("nav", null, Object.entries(tabs).map(([view, label]) =>
      node("a", { href: formatRoute({ view }), "aria-current": (route.view ?? "overview") === view && "page" }, label))),
    renderSearch(),
    renderMajority(cluster),
    renderStatus("data-age", "Data age", age, isStale && "high"),
    renderStatus("mode", "System mode", hasData ? formatEnum(overview.mode) : "?", overview.mode !== "MODE_AUTOMATIC" && "notice"),
    renderStatus("customers-out", "Customers out", hasData ? formatCount(overview.customersOut) : "?", overview.incidentCount > 0 && "medium"),
    overview.closingStopped
      ? renderControl(context, "Closing stopped: resume", {
        title: "Resume automatic closing", method: "SetClosingStopped", request: { stopped: false },
        consequence: "Every dead segment that is not faulted, tagged or held may be energized at once. Check the tags first.",
      }, "stop high")
      : renderControl(context, "Stop all closing", {
        title: "Stop all automatic closing", method: "SetClosingStopped", request: { stopped: true },
        consequence: "No further automatic close is released anywhere. Isolation continues. A close already released may still complete.",
      }, "stop"),
  ];
}

/** @param {Alarm} alarm @returns {Route} */
function getAlarmRoute(alarm) {
  if (alarm.feeder) return { view: "feeder", feeder: alarm.feeder, incident: alarm.incident };
  return { view: alarm.kind === "closing_stopped" ? "tags" : "health" };
}

/** @param {Overview} overview */
export function renderAlarms({ alarms, alarmCount, unixMs }) {
  return [
    node("div.panel-head", null, node("h2", null, "Needs a person"), node("span", null, alarms.length < alarmCount ? `${alarms.length} of ${formatCount(alarmCount)}` : alarmCount)),
    alarms.length === 0 ? node("p.empty", null, "Nothing.") : node("div.queue", null, alarms.map((alarm) =>
      node("a.alarm", { href: formatRoute(getAlarmRoute(alarm)), "data-kind": alarm.kind },
        renderPriority(alarm.priority),
        node("b", null, alarm.feeder || alarm.substation || "System", alarm.incident !== "0" && node("small", null, ` incident ${alarm.incident}`)),
        node("small", null, [alarm.customers > 0 && `${formatCount(alarm.customers)} out`,
          alarm.sinceUnixMs !== "0" && formatDuration(Number(unixMs) - Number(alarm.sinceUnixMs))].filter(Boolean).join(", ")),
        node("span", null, alarm.text)))),
  ];
}
