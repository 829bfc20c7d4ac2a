// Connects to the replica, loads the data of the current view, and draws the page.

import { alarmsView, renderDangers, renderQueue } from "./alarms.js";
import { ApiError, callConsole, describeError, waitFor, watchOverview } from "./api.js";
import { closeDialog, updateConfirmation } from "./confirmation.js";
import { scrollDiagram } from "./diagram.js";
import { createNode as node, getElement, patchChildren } from "./dom.js";
import { feederView } from "./feeder.js";
import { formatClock, formatRoute } from "./format.js";
import { renderHeader } from "./header.js";
import { healthView } from "./health.js";
import { announceCaller, requestToken } from "./identity.js";
import { overviewView, substationView } from "./overview.js";
import { historyView } from "./history.js";
import { ordersView } from "./orders.js";
import { settleInheritedWrites } from "./outcomes.js";
import { detectSimulator, renderSimulator } from "./simulator.js";
import { tagsView } from "./tags.js";

const staleAgeMs = 5000;
/** The stream sends at least once a second, so this much silence or delay means that it is broken. */
const streamTimeoutMs = 2500;
const slowDelayMs = 1000, reconnectDelayMs = 150, clockIntervalMs = 250;

/** @type {Map<string | undefined, View<any>>} */
const views = new Map(Object.entries({ alarms: alarmsView, substation: substationView, feeder: feederView, tags: tagsView, orders: ordersView, history: historyView, health: healthView }));

/** @type {Session | null} */
let session = null;
/** The newest view of the group, or null while no replica answers. @type {ClusterView | null} */
let cluster = null;
/** The newest proved overview. @type {Overview} */
let overview = {
  cluster: /** @type {ClusterView} */ ({}), version: "0", unixMs: "0", mode: "MODE_AUTOMATIC", closingStopped: false, customersOut: 0, kwOut: 0, incidentCount: 0,
  faultCount: 0, trunkFaultCount: 0, customersUnknown: 0, customersInferred: 0, tagCount: 0, modelDigest: "0", substations: [], alarms: [], alarmCount: 0, trend: { startUnixMs: "0", intervalMs: 0, customersOut: [] },
};
/** When that overview was true, by performance.now(). */
let provedAt = -Infinity;
/** @type {Route} */
let route = {};

/** The current view with its data. provedAt is when the last load that succeeded began. */
let page = createPage("");

/** @param {string} key */
function createPage(key) {
  const view = views.get(route.view) ?? overviewView;
  return { key, view, data: /** @type {unknown} */ (undefined), error: "", provedAt: performance.now(), startedAt: -Infinity, isLoading: false, isDue: false };
}

function handleNavigation() {
  route = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const key = formatRoute({ ...route, view: route.view ?? "overview", segment: "", switch: "", page: "", tilePage: "" });
  if (key !== page.key) {
    page = createPage(key);
    getElement("view").scrollTop = 0;
    reloadPage();
  }
  renderPage();
}

/** Loads the view's data, or has that done once the running load and the view's interval are over. */
async function reloadPage() {
  const loaded = page;
  loaded.isDue = true;
  if (loaded.isLoading) return;
  for (loaded.isLoading = true; loaded === page && loaded.isDue; await waitFor(loaded.startedAt + loaded.view.reloadMs - performance.now())) {
    Object.assign(loaded, { isDue: false, startedAt: performance.now() });
    try {
      Object.assign(loaded, { data: await loaded.view.loadData(route), error: "", provedAt: loaded.startedAt });
    } catch (error) {
      loaded.error = describeError(error);
    }
    renderPage();
  }
  loaded.isLoading = false;
}

let wasStale = false;

/** Draws what changes with time alone, and returns the context of the views. @param {Session} signedIn */
function renderStatus(signedIn) {
  const hasLiveData = page.view.isLive && page.data !== undefined;
  const ageMs = performance.now() - Math.min(provedAt, hasLiveData ? page.provedAt : Infinity), isStale = ageMs > staleAgeMs;
  const context = { route, session: signedIn, overview, isStale, canOperate: !isStale && signedIn.role !== "ROLE_VIEWER" };
  wasStale = isStale;
  document.body.classList.toggle("stale", isStale);
  patchChildren(getElement("header"), renderHeader(context, cluster, ageMs, isStale));
  patchChildren(getElement("banner"), isStale && (cluster || provedAt > -Infinity) && [node("b", null, "Stale data. "),
    !cluster ? "No replica answers. " : cluster.serving ? `${page.error || "No update has arrived in time"}. ` : `Replica ${cluster.replica} cannot reach a majority. `,
    provedAt > -Infinity && `This shows the state at ${formatClock(Date.now() - ageMs)}. `, "Controls are disabled."]);
  patchChildren(getElement("simulator"), renderSimulator(context));
  updateConfirmation(context);
  return context;
}

function renderPage() {
  if (!session) return;
  const context = renderStatus(session), hasOverview = provedAt > -Infinity;
  const isReady = page.data !== undefined && (hasOverview || page.view !== overviewView);
  patchChildren(getElement("alarms"), hasOverview && renderQueue(context));
  patchChildren(getElement("dangers"), renderDangers(context));
  patchChildren(getElement("view"), isReady ? page.view.renderContent(page.data, context) : node("p.empty", null, page.error || "Waiting for data…"));
  scrollDiagram();
}

/** Whether an overview has taken longer than slowDelayMs to arrive. */
let isLinkSlow = false;

/** Follows one stream until it breaks, lags or stays stale, since a proxy may then offer a better replica. */
async function followStream() {
  const controller = new AbortController(), connectedAt = performance.now();
  let watchdog = 0, leastOffsetMs = Infinity, firstDataAt = Infinity, messageCount = 0, isLagging = false;
  const restartWatchdog = () => {
    clearTimeout(watchdog);
    watchdog = setTimeout(() => controller.abort(), streamTimeoutMs);
  };
  const noteData = () => {
    firstDataAt = Math.min(firstDataAt, performance.now());
    restartWatchdog();
  };
  restartWatchdog();
  // Over HTTP/1.1 a browser allows six connections to a server, so a hidden page must not keep one.
  document.addEventListener("visibilitychange", () => controller.abort(), { signal: controller.signal });
  try {
    for await (const received of watchOverview(controller.signal, isLinkSlow, noteData)) {
      const now = performance.now();
      cluster = received.cluster;
      if (cluster.serving) {
        // A message that waited on the way is that much older. The first was complete before its first byte arrived.
        leastOffsetMs = Math.min(leastOffsetMs, (messageCount === 0 ? firstDataAt : now) - Number(received.unixMs));
        const delayMs = now - Number(received.unixMs) - leastOffsetMs;
        [overview, provedAt] = [received, now - delayMs - cluster.viewAgeMs];
        isLinkSlow ||= delayMs > slowDelayMs;
        isLagging = delayMs > streamTimeoutMs;
      }
      messageCount++;
      renderPage();
      reloadPage();
      if (isLagging) return;
      if (cluster.serving ? received.modelDigest !== session?.modelDigest : now - connectedAt > streamTimeoutMs) return;
    }
  } finally {
    clearTimeout(watchdog);
    controller.abort();
  }
}

/** Removes all that was loaded with a token which is no longer accepted. */
function endSession() {
  [session, provedAt] = [null, -Infinity];
  closeDialog();
  document.body.classList.remove("stale");
  getElement("simulator").hidden = true;
  for (const id of ["header", "banner", "dangers", "view", "alarms", "simulator"]) patchChildren(getElement(id), null);
}

async function runConnection() {
  for (; ; await waitFor(reconnectDelayMs)) {
    if (document.hidden) continue;
    try {
      /** @type {Session} */
      const signedIn = await callConsole("GetSession");
      if (!session) {
        announceCaller(signedIn.caller);
        settleInheritedWrites(signedIn.caller);
        detectSimulator();
      }
      session = signedIn;
      /** @type {HTMLDialogElement} */ (getElement("sign-in")).close();
      await followStream();
    } catch (error) {
      cluster = null;
      if (error instanceof ApiError && error.code === "unauthenticated") {
        endSession();
        requestToken();
        await waitFor(staleAgeMs); // A replica that was cut off may yet learn of a new token.
      } else if (!session) {
        patchChildren(getElement("view"), node("p.empty", null, describeError(error)));
      }
    }
  }
}

addEventListener("hashchange", handleNavigation);
handleNavigation();
runConnection();
setInterval(() => {
  const previous = wasStale;
  if (session) renderStatus(session);
  if (wasStale !== previous) renderPage();
}, clockIntervalMs);
