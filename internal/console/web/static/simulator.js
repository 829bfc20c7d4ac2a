// The simulator panel of `fenmark demo` and `fenmark up`. It acts on the simulated
// plant, not through the supervisor, so it works while the data is stale.

import { describeError, sendRequest } from "./api.js";
import { createNode as node, getElement, getValue } from "./dom.js";

const radioOutageS = 30, restartDelayS = 10;

const sourceLossS = 30;

/** The outcome of the last request, which is shown until expiresAt, by performance.now(). */
let message = { text: "", expiresAt: 0 };

/** Shows the panel if the server has the simulator's endpoint, and accepts the token for it. */
export function detectSimulator() {
  sendRequest("simulator", {}).then(() => { getElement("simulator").hidden = false; }, () => { getElement("simulator").hidden = true; });
}

/** @param {string} path @param {object} request */
function postRequest(path, request) {
  return sendRequest(`simulator/${path}`, { method: "POST", body: JSON.stringify(request) });
}

/** @param {object} event @param {string} outcome */
async function injectEvent(event, outcome) {
  await postRequest("events", { at_s: 0, ...event });
  return outcome;
}

/** @param {string} bus */
async function removeFaults(bus) {
  const { buses } = await (await postRequest("repairs", { bus })).json();
  return `The crew removed the fault at ${buses.join(", ")}. Now report the repair.`;
}

/** @param {string} label @param {() => Promise<string>} perform Resolves to the outcome. @param {number} lifetimeS How long the outcome is true. */
function renderButton(label, perform, lifetimeS = Infinity) {
  return node("button", { onclick: async () => { message = { expiresAt: performance.now() + lifetimeS * 1000, text: await perform().catch(describeError) }; } }, label);
}

/** @param {Context} context */
export function renderSimulator({ route }) {
  const getBus = () => getValue("simulator-bus") || (route.segment ?? ""), getSubstation = () => getValue("simulator-substation") || route.substation;
  return [
    node("b", null, "Simulator"),
    // A new selection changes the key of its field, which discards the typed text.
    node("input", { id: "simulator-bus", "data-key": `bus/${route.segment}`, "aria-label": "Bus", placeholder: route.segment ?? "Bus" }),
    renderButton("Inject fault", () => injectEvent({ type: "fault", bus: getBus() }, `A fault began at ${getBus()}.`)),
    renderButton("Send crew to repair", () => removeFaults(getBus())),
    node("input", {
      id: "simulator-substation", "data-key": `substation/${route.substation}`, "aria-label": "Substation", placeholder: route.substation ?? "Substation",
    }),
    renderButton("Drop radio", () => injectEvent({ type: "radio_down", substation: getSubstation(), for_s: radioOutageS },
      `The radio of ${getSubstation()} is down for ${radioOutageS} s.`), radioOutageS),
    renderButton("Cut supply", () => injectEvent(
      { type: "source_loss", substation: getSubstation(), for_s: sourceLossS },
      `The sources of ${getSubstation()} are lost for ${sourceLossS} s.`), sourceLossS),
    renderButton("Kill leader", () => injectEvent({ type: "replica_kill", replicas: ["leader"], for_s: restartDelayS },
      `The leader was killed, and restarts in ${restartDelayS} s.`), restartDelayS),
    node("span", { role: "status" }, performance.now() < message.expiresAt && message.text),
  ];
}
