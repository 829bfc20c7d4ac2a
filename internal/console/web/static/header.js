// The status bar, which every view keeps in sight.

import { buildClosingStop } from "./actions.js";
import { createNode as node } from "./dom.js";
import { formatCount, formatDuration, formatEnum, formatRoute } from "./format.js";
import { signOut } from "./identity.js";
import { renderSearch } from "./search.js";
import { renderControl } from "./widgets.js";

const tabs = { overview: "Overview", tags: "Tags", orders: "Orders", history: "History", health: "Health" };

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
  const qualifier = overview.customersInferred > 0 ? "≈ " : overview.customersUnknown > 0 ? "≥ " : "";
  return [
    node("b.brand", null, "Fenmark"),
    node("nav", null, Object.entries(tabs).map(([view, label]) =>
      node("a", { href: formatRoute({ view }), "aria-current": (route.view ?? "overview") === view && "page" }, label))),
    renderSearch(),
    renderMajority(cluster),
    renderStatus("data-age", "Data age", age, isStale && "high"),
    renderStatus("mode", "System mode", hasData ? formatEnum(overview.mode) : "?", overview.mode !== "MODE_AUTOMATIC" && "notice"),
    renderStatus("customers-out", "Customers out", hasData ? `${qualifier}${formatCount(overview.customersOut)}` : "?",
      overview.incidentCount + overview.customersOut + overview.customersUnknown > 0 && "medium"),
    renderControl(context, buildClosingStop(!overview.closingStopped), overview.closingStopped ? "stop high" : "stop"),
    node("div", { id: "caller", title: `${session.caller}, ${formatEnum(session.role)}` }, node("b", null, session.caller), node("button", { onclick: signOut }, "Sign out")),
  ];
}
