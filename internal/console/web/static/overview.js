import { buildAllowance, buildAllowanceRemoval, nameArea } from "./actions.js";
import { callConsole, callLeader } from "./api.js";
import { createNode as node } from "./dom.js";
import { formatClock, formatCount, formatDuration, formatEnum, formatQuantity, formatRoute } from "./format.js";
import { describeArea, renderChip, renderControl, renderFigures, renderModeSelector, renderPagedList, renderPanel, renderTable, renderTile } from "./widgets.js";

const trendWidth = 470, trendHeight = 96;
/** The trend widens from this many intervals as data arrives. */
const minIntervalCount = 30;

/** @param {Trend} trend */
function renderTrend({ startUnixMs, intervalMs, customersOut }) {
  const intervalCount = Math.max(minIntervalCount, customersOut.length), firstIndex = intervalCount - customersOut.length;
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(10, ...customersOut)));
  const maximum = Math.ceil(Math.max(10, ...customersOut) / magnitude) * magnitude;
  const getX = (/** @type {number} */ index) => (index * trendWidth / intervalCount).toFixed(1);
  const steps = customersOut.map((count, i) => `V${(trendHeight * (1 - count / maximum)).toFixed(1)}H${getX(firstIndex + i + 1)}`);
  return node("svg.trend", { viewBox: `-56 -8 ${trendWidth + 90} ${trendHeight + 28}`, role: "img", "aria-label": "Customers out over time" },
    [0, 0.5, 1].map((share) => [
      node("path.gridline", { d: `M0 ${trendHeight * (1 - share)}H${trendWidth}` }),
      node("text.end", { x: -6, y: trendHeight * (1 - share) + 4 }, formatCount(maximum * share)),
      node("text", { x: trendWidth * share, y: trendHeight + 16 }, formatClock(Number(startUnixMs) + (intervalCount * share - firstIndex) * intervalMs)),
    ]),
    node("path.area", { d: `M${getX(firstIndex)} ${trendHeight}${steps.join("")}V${trendHeight}` }));
}

const maxForecastSteps = 6;

/** @param {number | undefined} kw */
function formatAllowance(kw) {
  return kw === undefined ? "none" : `${formatCount(kw)} kW`;
}

/** @param {Context} context @param {string} source @param {number | undefined} kw */
function renderAllowanceControls(context, source, kw) {
  return [renderControl(context, buildAllowance(source, kw)), " ",
    kw !== undefined && renderControl(context, buildAllowanceRemoval(source))];
}

/** @param {Context} context @param {Settings} settings */
function renderSettings(context, { forecast, peakScale, systemMode, areaModes, allowances }) {
  const steps = forecast.slice(0, maxForecastSteps).map(({ atS, scale }) => `${scale} ${atS > 0 ? `in ${formatDuration(atS * 1000)}` : "now"}`);
  if (forecast.length > steps.length) steps.push(`${formatCount(forecast.length - steps.length)} more steps`);
  const utilityKw = allowances.find(({ source }) => source === "")?.kw;
  return node("div.columns", null,
    renderPanel("Load forecast", renderControl(context, {
      label: "Set forecast", title: "Set the load forecast", method: "SetForecast", request: {},
      consequence: "This replaces the whole forecast with one scale, at which every later close is checked.",
      numberField: { label: "Highest expected load, as a multiple of nominal", value: peakScale, buildRequest: (scale) => ({ profile: [{ atS: 0, scale }] }) },
    }), "Every close is checked at ", node("b", null, `${peakScale} × nominal load`), ", plus cold load. ",
    steps.length > 1 ? `Forecast: ${steps.join(", ")}.` : steps.length === 0 && "No forecast is set.",
    node("p", null, "Load allowance of the whole utility: ", node("b", null, formatAllowance(utilityKw)), " ",
      renderAllowanceControls(context, "", utilityKw))),
    renderPanel("Modes in force", null, node("div.modes", null, "The system is ", node("b", null, formatEnum(systemMode)), ". ",
      areaModes.length === 0 ? "No substation or feeder is restricted further." : renderPagedList(context.route, "page", areaModes, (areas) => areas.map((area) => node("a.chip.notice", {
        "data-key": nameArea(area), href: formatRoute({ view: area.feeder ? "feeder" : "substation", feeder: area.feeder, substation: area.substation }),
      }, `${nameArea(area)}: ${formatEnum(area.mode)}`))))));
}

/** @type {View<Settings | null>} */
export const overviewView = {
  isLive: false,
  reloadMs: 1000,
  loadData: () => callLeader("Supervisor", "GetSettings").catch(() => null),
  renderContent(settings, context) {
    const { overview, session } = context;
    const summaries = new Map(overview.substations.map((summary) => [summary.id, summary]));
    return [
      node("div.title", null, node("h1", null, session.network || "Overview"),
        node("span", null, `${formatQuantity(session.feederCount, "feeder")}, ${formatCount(session.customerCount)} customers`),
        renderModeSelector(context, overview.mode, {})),
      node("div.columns.summary", null,
        renderPanel("Now", null, renderFigures([
          ["Customers out", formatCount(overview.customersOut)], ["Load out", `${(overview.kwOut / 1000).toFixed(1)} MW`],
          ["Faults to repair", formatCount(overview.faultCount)], ["Tags", formatCount(overview.tagCount)],
        ]), overview.customersUnknown > 0 && renderChip("low", `Supply unknown for ${formatQuantity(overview.customersUnknown, "customer")}`),
        overview.customersInferred > 0 && renderChip("low", `Outage unconfirmed for ${formatQuantity(overview.customersInferred, "customer")}`)),
        renderPanel("Customers out", null, renderTrend(overview.trend))),
      settings && renderSettings(context, settings),
      renderPanel("Substations", null, renderPagedList(context.route, "tilePage", session.substations, (ids) => node("div.tiles", { class: ids.length > 40 && "dense" },
        ids.map((id) => renderTile(summaries.get(id) ?? { id }, { view: "substation", substation: id }))))),
    ];
  },
};

/** @type {View<SubstationDetail>} */
export const substationView = {
  isLive: true,
  reloadMs: 200,
  loadData: ({ substation }) => callConsole("GetSubstation", { substation }),
  renderContent: ({ summary, feeders, sources }, context) => [
    node("div.title", null, node("h1", null, `Substation ${summary.id}`),
      node("span", null, describeArea(summary)),
      renderModeSelector(context, summary.mode, { substation: summary.id })),
    renderPanel("Feeders", null, renderPagedList(context.route, "tilePage", feeders, (pageFeeders) =>
      node("div.tiles", null, pageFeeders.map((feeder) => renderTile(feeder, { view: "feeder", feeder: feeder.id }))))),
    renderPanel("Sources", null, renderTable(["Source", "Load allowance", ""], sources.map((source) => [
      [source.id, " ", source.lost && renderChip("high", "lost")], formatAllowance(source.allowanceKw),
      renderAllowanceControls(context, source.id, source.allowanceKw),
    ]), "", sources.map(({ id }) => id))),
  ],
};
