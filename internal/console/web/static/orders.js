// The open switching orders, and the form that opens one.

import { callLeader } from "./api.js";
import { selectAction } from "./confirmation.js";
import { createNode as node, getValue } from "./dom.js";
import { formatEnum, formatInstant, formatQuantity } from "./format.js";
import {
  getPageRange, renderChip, renderControl, renderFeederLink, renderPagination, renderPanel, renderTable,
} from "./widgets.js";

/** @type {Position[]} */
const positions = ["POSITION_OPEN", "POSITION_CLOSED"];
const stepPattern = String.raw`\s*([Oo]pen|[Cc]lose)\s+[^,]*[^,\s]\s*`;

/** @param {string} id Of an input with a list separated by commas. */
function readList(id) {
  return getValue(id).split(",").map((item) => item.trim()).filter(Boolean);
}

/** @returns {Action} */
function buildOpening() {
  const texts = readList("order-steps"), buses = readList("order-buses");
  const steps = texts.map((text) =>
    ({ switch: text.replace(/^\S+\s+/, ""), position: positions[/^o/i.test(text) ? 0 : 1] }));
  return {
    label: "Open order", title: `Open a switching order: ${[...texts, ...buses].join(", ")}`, method: "OpenOrder",
    request: { steps, buses, durationS: 3600 * Number(getValue("order-hours")) },
    reasonLabel: "Crew and work (required)",
  };
}

/** @param {Order} order @returns {Action} */
function buildCompletion({ id, steps }) {
  // The default states no position, so the supervisor refuses it if a later mark contradicts the plan.
  const planned = new Map(steps.filter((step) => step.manual).map((step) => [step.switch, step.position]));
  return {
    label: "Complete", title: `Complete switching order ${id}`, method: "CompleteOrder", request: { id },
    consequence: "Confirm only after the crew has reported each position. Every later plan relies on them.",
    choices: [...planned].map(([switchId, last]) => ({
      label: `The crew left ${switchId}`,
      options: [
        { label: `as planned (${formatEnum(last)})`, request: {} },
        ...positions.map((position) =>
          ({ label: formatEnum(position), request: { positions: [{ switch: switchId, position }] } })),
      ],
    })),
  };
}

/** @param {Order} order @returns {Action} */
function buildCancellation({ id }) {
  return {
    label: "Cancel order", title: `Cancel switching order ${id}`, method: "CancelOrder", request: { id },
    consequence: "If the crew has moved a switch that is not marked, complete the order instead.",
  };
}

/** @param {Context} context @param {Order[]} orders @param {number} totalCount */
function renderOrderTable(context, orders, totalCount) {
  return renderTable(["Order", "Zones", "Steps", "Holder", "Crew and work", "Due", ""], orders.map((order) => [
    order.id,
    [order.feeders.map((feeder) => [renderFeederLink(feeder), " "]),
      node("span.text", null, order.segments.join(", "))],
    node("span.text", null, order.steps.map((step) =>
      `${step.position === positions[0] ? "open" : "close"} ${step.switch}${step.marked ? " (marked)" : ""}`,
    ).join(", ")),
    order.holder, node("span.text.reason", null, order.reason),
    [node("time", null, formatInstant(order.dueUnixMs)), order.overdue && renderChip("medium", "Overdue")],
    [buildCompletion(order), buildCancellation(order)].map((action) => renderControl(context, action)),
  ]), totalCount > 0 ? "No order is on this page." : "No order is open.", orders.map((order) => order.id));
}

/** @param {Context} context */
function renderForm(context) {
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    selectAction(buildOpening());
  };
  return node("form.order", { onsubmit },
    node("label", null, "Steps, in sequence", node("input", {
      id: "order-steps", autocomplete: "off", placeholder: "open s4, close tie2",
      pattern: `${stepPattern}(,${stepPattern})*`, title: "Each step is open or close, and a switch's id.",
    })),
    node("label", null, "Buses of further zones",
      node("input", { id: "order-buses", autocomplete: "off", placeholder: "b7, b9" })),
    node("label", null, "Hours until it is overdue",
      node("input", { id: "order-hours", type: "number", min: 0, step: "any", placeholder: "4" })),
    node("button.control", { type: "submit", disabled: !context.canOperate }, "Open order"));
}

/** @type {View<{orders: Order[], totalCount: number}>} */
export const ordersView = {
  isLive: true,
  reloadMs: 700,
  loadData: (route) => callLeader("Supervisor", "ListOrders", getPageRange(route, "page")),
  renderContent: ({ orders, totalCount }, context) => [
    node("div.title", null, node("h1", null, "Switching orders"),
      node("span", null, "Automation stays out of an order's zones. An order does not replace a tag.")),
    renderPanel("New order", null, renderForm(context)),
    renderPanel("Open orders", node("span", null, formatQuantity(totalCount, "order")),
      renderPagination(context.route, "page", totalCount), renderOrderTable(context, orders, totalCount)),
  ],
};
