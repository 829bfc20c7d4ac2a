// The simulator panel of `fenmark demo` and `fenmark up`. It acts on the simulated
// plant, not through the supervisor, so it works while the data is stale.

import { describeError, sendRequest } from "./api.js";
import { createNode as node, getElement, getValue } from "./dom.js";

let message = "";

/** Shows the panel if the server has the simulator's endpoint, and accepts the token for it. */
export function detectSimulator() {
  sendRequest("simulator", {}).then(() => { getElement("simulator").hidden = false; }, () => { getElement("simulator").hidden = true; });
}

/** @param {string} label @param {() => object} buildEvent */
function renderInjector(label, buildEvent) {
  return node("button", {
    onclick: () => sendRequest("simulator/events", { method: "POST", body: JSON.stringify({ at_s: 0, ...buildEvent() }) })
      .then(() => { message = `Done: ${label}`; }, (error) => { message = describeError(error); }),
  }, label);
}

/** @param {Context} context */
export function renderSimulator({ route }) {
  const getBus = () => getValue("simulator-bus") || route.segment;
  return [
    node("b", null, "Simulator"),
    node("input", { id: "simulator-bus", "aria-label": "Bus", placeholder: route.segment ?? "Bus, or select a segment" }),
    renderInjector("Inject fault", () => ({ type: "fault", bus: getBus() })),
    renderInjector("Send crew to repair", () => ({ type: "repair", bus: getBus() })),
    node("input", { id: "simulator-substation", "aria-label": "Substation", placeholder: route.substation ?? "Substation" }),
    renderInjector("Drop radio for 30 s", () => ({ type: "radio_down", substation: getValue("simulator-substation") || route.substation, for_s: 30 })),
    renderInjector("Kill leader for 10 s", () => ({ type: "replica_kill", replicas: ["leader"], for_s: 10 })),
    node("span", { role: "status" }, message),
  ];
}
