import { callConsole } from "./api.js";
import { createNode as node } from "./dom.js";
import { formatCount, formatDuration, formatRoute } from "./format.js";
import { renderChip, renderFeederLink, renderFigures, renderGaps, renderPagedList, renderPanel, renderTable } from "./widgets.js";

/** @param {ClusterView} cluster */
function renderReplicas(cluster) {
  return renderTable(["Replica", "Role", "Log write", "State"], cluster.replicas.map((replica, index) => {
    const { site, votesOnly, removed, learner, reachable: isReachable } = replica, isSelf = index === cluster.replica;
    if (removed) return [index, "removed", "", ""];
    const memberRole = index === cluster.leader ? `leader of term ${cluster.term}` : "follower";
    const role = learner ? "learner" : votesOnly ? "voter" : memberRole;
    return [
      [index, site && ` at ${site}`, isSelf && " (serves this page)"], isReachable ? role : "?",
      isReachable && `${cluster.replicas[index].syncMs} ms`,
      [isReachable ? "reachable " : renderChip("high", "unreachable"), isSelf && [
        !cluster.serving && renderChip("high", "view not proved"), cluster.recovering && renderChip("medium", "recovering"),
      ], cluster.replicas[index].problems.map((problem) => node("div", null, renderChip("high", problem)))],
    ];
  }), "");
}

/** @param {Collector} collector */
function renderCollector({ substation, controllerCount, silentCount, roundTripMs, down }) {
  return node("a.tile", { href: formatRoute({ view: "substation", substation }), class: down ? "high" : silentCount > 0 && "low" },
    node("span.tile-name", null, substation), node("b", null, down ? "Down" : silentCount > 0 && `${silentCount} silent`),
    node("small", null, `${controllerCount - silentCount}/${controllerCount}, ${roundTripMs} ms`));
}

/** @type {View<Health>} */
export const healthView = {
  isLive: true,
  reloadMs: 700,
  loadData: () => callConsole("GetHealth"),
  renderContent: (health, { route }) => [
    node("div.title", null, node("h1", null, "Health"), node("span", null, `As replica ${health.cluster.replica} sees it, at version ${health.version}`)),
    node("div.columns", null,
      renderPanel("Replicas", null, renderReplicas(health.cluster), renderGaps(health.historyGaps)),
      renderPanel("Controllers", null, renderFigures([
        ["Controllers", formatCount(health.controllerCount)], ["Silent", formatCount(health.silentCount)],
        ["Radio collectors", formatCount(health.collectors.length)], ["Collectors down", formatCount(health.collectors.filter(({ down }) => down).length)],
      ]), health.cluster.leader < 0 && node("p.empty", null, "With no leader, a new radio failure cannot be detected."))),
    renderPanel("Radio collectors", node("small", null, "Controllers in contact, and the typical round trip"),
      renderPagedList(route, "tilePage", health.collectors, (collectors) => node("div.tiles", { class: collectors.length > 40 && "dense" }, collectors.map(renderCollector)))),
    renderPanel("Switches with a problem", node("span", null, `${health.problems.length} of ${formatCount(health.problemCount)}`),
      renderTable(["Switch", "Feeder", "Problem"], health.problems.map((problem) => [problem.switch, renderFeederLink(problem.feeder, { switch: problem.switch }), [
        problem.silentS > 0 && renderChip("low", `silent for ${formatDuration(problem.silentS * 1000)}`), problem.stuck && renderChip("medium", "stuck"),
        problem.diskFailed && renderChip("medium", "disk failed"), problem.local && renderChip("notice", "local"), problem.indicatorBad && renderChip("notice", "bad indicator"),
      ]]), "None.")),
  ],
};
