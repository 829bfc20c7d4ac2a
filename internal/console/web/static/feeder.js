// The incident view: one feeder with its ties.

import { buildReturn, buildReturnWithdrawal } from "./actions.js";
import { renderAlarm } from "./alarms.js";
import { callConsole, callLeader, describeError } from "./api.js";
import { renderPlan, renderSegmentChips, renderSelection } from "./controls.js";
import { renderDiagram, renderLegend } from "./diagram.js";
import { createNode as node } from "./dom.js";
import { formatCount, formatDuration, formatEnum, formatQuantity, formatRoute } from "./format.js";
import { expireTagProof, renderTags } from "./tags.js";
import { describeArea, renderChip, renderControl, renderEvents, renderFeederLink, renderModeSelector, renderNextAction, renderPanel, renderTable } from "./widgets.js";

/** The limit's position along a loading bar, in percent. */
const limitPosition = 85;
/** A stalled history store must not make the diagram stale. */
const eventsTimeoutMs = 2000;

/** Feeders with no limit share one scale. @param {FeederLoading} loading @param {number} _ @param {FeederLoading[]} loadings */
function renderLoading({ feeder, presentKva, reservedKva, limitKva }, _, loadings) {
  const fullScale = limitKva || Math.max(1, ...loadings.flatMap((other) => [other.presentKva, other.reservedKva]));
  const getWidth = (/** @type {number} */ kva) => `${Math.min(100, Math.max(0, kva) / fullScale * limitPosition)}%`;
  const formatMva = (/** @type {number} */ kva) => kva < 0 ? "?" : (kva / 1000).toFixed(1);
  const isOver = limitKva > 0 && Math.max(presentKva, reservedKva) > limitKva;
  return [
    renderFeederLink(feeder),
    node("svg.loading", { class: isOver && "over" }, node("rect.track", { width: "100%", height: 16 }),
      node("rect.reserved", { width: getWidth(reservedKva), height: 16 }), node("rect.present", { width: getWidth(presentKva), y: 5, height: 6 }),
      limitKva > 0 && node("rect.limit", { x: `${limitPosition}%`, width: 2, height: 16 })),
    formatMva(presentKva), [formatMva(reservedKva), isOver && renderChip("high", "over")], limitKva ? formatMva(limitKva) : "none",
  ];
}

/** @param {Context} context @param {FeederDetail} feeder */
function renderOutages(context, feeder) {
  const own = feeder.segments.filter((segment) => segment.feeder === feeder.feeder);
  const dead = own.filter((segment) => segment.dead), unknown = own.filter((segment) => segment.unknown && !segment.dead);
  const table = renderTable(["Segment", "State", "Customers", "For", "Cause", "What to do"], dead.map((segment) => [
    node("a", { href: formatRoute({ ...context.route, segment: segment.id, switch: "" }) }, segment.id), renderSegmentChips(segment, feeder.tags),
    formatCount(segment.customers), node("time", null, formatDuration(Number(context.overview.unixMs) - Number(segment.deadSinceUnixMs))),
    [segment.detail || "only the leader knows", segment.rejectedTies.map((tie) => node("small.line", null, tie))], renderNextAction(context, segment.nextAction),
  ]), context.isStale ? "The data is stale, so any segment may have lost supply."
    : "Every segment had supply at its last report, less than 5 s ago.", dead.map((segment) => segment.id));
  if (unknown.length === 0) return table;
  const getReason = (/** @type {SegmentDetail} */ { cause, detail }) => isUnobserved(cause) ? "" : detail;
  return [dead.length > 0 && table, [...new Set(unknown.map(getReason))].map((reason) =>
    renderUnknownSupply(unknown.filter((segment) => getReason(segment) === reason)))];
}

/** @param {string} cause */
function isUnobserved(cause) {
  return cause === "" || cause === "unobserved";
}

/** @param {SegmentDetail[]} segments Their supply is unknown for one reason. */
function renderUnknownSupply(segments) {
  const customerCount = segments.reduce((sum, segment) => sum + segment.customers, 0);
  const [{ cause, detail, nextAction }] = segments;
  return node("p", null, renderChip("low", "unknown"),
    `The supply of ${formatQuantity(customerCount, "customer")} in ${formatQuantity(segments.length, "segment")} is unknown: `,
    isUnobserved(cause) ? ["no controller reports their voltage, so a fault there would not show. ",
      node("a", { href: formatRoute({ view: "health" }) }, "Check the radio.")] : `${detail}. ${nextAction?.text ?? ""}`);
}

/** Lists the newest status of each switch beside a dead segment. @param {FeederDetail} feeder */
function renderEvidence({ segments, switches }) {
  const dead = new Set(segments.filter((segment) => segment.dead).map((segment) => segment.id));
  const unknown = new Set(segments.filter((segment) => segment.unknown).map((segment) => segment.id));
  const describeSide = (/** @type {string} */ segment, /** @type {boolean} */ isLive) => `${segment} ${isLive ? "live" : unknown.has(segment) ? "unknown" : "dead"}`;
  return renderTable(["Switch", "Position", "Fault current", "Voltage", "Heard"],
    switches.filter((device) => dead.has(device.fromSegment) || dead.has(device.toSegment)).map((device) => {
      const { id, position, lastKnownPosition, indicatorBad } = device.state, isKnown = position !== "POSITION_UNKNOWN";
      return [
        id, isKnown ? formatEnum(position) : renderChip("low", `unknown, was ${formatEnum(lastKnownPosition)}`),
        indicatorBad ? "ignored" : device.passageToward ? node("b", null, `toward ${device.passageToward}`) : isKnown ? "none" : "no report",
        isKnown ? `${describeSide(device.fromSegment, device.fromLive)}, ${describeSide(device.toSegment, device.toLive)}` : "?",
        device.statusAgeMs < 0 ? "never" : `${formatDuration(device.statusAgeMs)} ago`,
      ];
    }), "No switch borders a dead segment.");
}

/** Returns a stale feeder with no segment proved dead. @param {FeederDetail} feeder @returns {FeederDetail} */
function expireVoltageProofs(feeder) {
  return { ...feeder, segments: feeder.segments.map((segment) => ({ ...segment, unknown: segment.unknown || segment.dead })), tags: feeder.tags.map(expireTagProof) };
}

/** @type {View<[FeederDetail, EventPage | string]>} */
export const feederView = {
  isLive: true,
  reloadMs: 300,
  loadData: ({ feeder, incident }) => Promise.all([
    callLeader("Console", "GetFeeder", feeder ? { feeder } : { incident }),
    callConsole("ListEvents", incident ? { incident } : { feeder, limit: 60 }, AbortSignal.timeout(eventsTimeoutMs)).catch(describeError),
  ]),
  renderContent([loaded, events], context) {
    const { route } = context, feeder = context.isStale ? expireVoltageProofs(loaded) : loaded, id = feeder.feeder;
    return [
      node("div.title", null, node("h1", null, `Feeder ${id}`),
        node("span", null, "Substation ", node("a", { href: formatRoute({ view: "substation", substation: feeder.substation }) }, feeder.substation),
          route.incident && `, incident ${route.incident}`, " ",
          feeder.mode !== feeder.ownMode && renderChip("notice", `${formatEnum(feeder.mode)} applies`), feeder.returnRequested && renderChip("notice", "return requested")),
        feeder.returnRequested && renderControl(context, buildReturnWithdrawal(id)), renderControl(context, buildReturn(id)),
        renderModeSelector(context, feeder.ownMode, { feeder: id })),
      feeder.alarms.length > 0 && renderPanel("Needs a person", node("span", null, describeArea(feeder.summary)),
        node("div.feeder-alarms", null, feeder.alarms.map((alarm) => renderAlarm(context, alarm)))),
      renderPanel("Diagram", renderLegend(), renderSelection(context, feeder), renderDiagram(feeder, route)),
      feeder.tags.length > 0 && renderPanel("Tags", null, renderTags(context, feeder.tags)),
      renderPanel("Dead segments", null, renderOutages(context, feeder)),
      node("div.columns", null,
        node("div.stack", null,
          renderPanel("Plans", null, feeder.plans.length ? feeder.plans.map((plan) => renderPlan(context, plan)) : node("p.empty", null, "No plans.")),
          renderPanel("Loading", node("small", null, "MVA; reserved counts plans, forecast and cold load"),
            renderTable(["Feeder", "", "Present", "Reserved", "Limit"], feeder.loadings.map(renderLoading), "", feeder.loadings.map((loading) => loading.feeder)))),
        node("div.stack", null,
          renderPanel(route.incident ? `Timeline of incident ${route.incident}` : "Recent events",
            route.incident && node("a", { href: formatRoute({ ...route, feeder: id, incident: "" }) }, "All of the feeder's events"), renderEvents(events, false),
            typeof events !== "string" && events.nextBeforeVersion !== "0" && node("p.empty", null,
              "Older events are not shown. ",
              route.incident && `\`fenmark history --incident ${route.incident}\` lists them.`)))),
      renderPanel("Evidence", null, renderEvidence(feeder)),
    ];
  },
};
