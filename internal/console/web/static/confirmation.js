// Select, then confirm: every write goes through this dialog.

import { callLeader, describeError, isTransient, waitFor } from "./api.js";
import { createNode as node, getElement, getValue, patchChildren } from "./dom.js";

/** A selection lapses after this time without input, so that nobody confirms an old decision. */
const selectionTimeoutMs = 60_000;
const retryTimeoutMs = 5000;

/** @typedef {{action: Action, key: string, inputAt: number, phase: "checking" | "ready" | "refused" | "sending" | "unknown", message: string}} Selection */

/** @type {Selection | null} */
let selection = null;
let canOperate = false;

/** @returns {HTMLDialogElement} */
const getDialog = () => getElement("confirmation");

/** Opens the dialog for action, and checks it with a dry run. @param {Action} action */
export async function selectAction(action) {
  const key = Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
  /** @type {Selection} */
  const selected = { action, key, inputAt: performance.now(), phase: "checking", message: "Checking…" };
  selection = selected;
  patchChildren(getDialog(), null);
  renderDialog();
  getDialog().showModal();
  try {
    await sendWrite(selected, { dryRun: true, reason: "dry run" });
    Object.assign(selected, { phase: "ready", message: "The check passed. It is repeated when you confirm." });
  } catch (error) {
    Object.assign(selected, { phase: "refused", message: `Refused: ${describeError(error)}` });
  }
  renderDialog();
}

/** Retries through a change of leader. @param {Selection} selected @param {object} options */
async function sendWrite({ action }, options) {
  const request = { ...action.request, ...action.numberField?.buildRequest(Number(getValue("action-number"))), options };
  for (const deadline = performance.now() + retryTimeoutMs; ; await waitFor(200)) {
    try {
      return await callLeader("Supervisor", action.method, request);
    } catch (error) {
      if (!isTransient(error) || performance.now() > deadline) throw error;
    }
  }
}

/** @param {Selection} selected */
async function confirmAction(selected) {
  Object.assign(selected, { phase: "sending", message: "Sending…" });
  renderDialog();
  try {
    await sendWrite(selected, { idempotencyKey: selected.key, reason: getValue("action-reason") });
    if (selection === selected) getDialog().close();
  } catch (error) {
    Object.assign(selected, isTransient(error)
      ? { phase: "unknown", message: `The outcome is unknown: ${describeError(error)}. Confirming again cannot apply it twice.` }
      : { phase: "refused", message: `Refused: ${describeError(error)}` });
  }
  renderDialog();
}

/** Follows the page's state: stale data disables Confirm. @param {boolean} isAllowed */
export function updateConfirmation(isAllowed) {
  canOperate = isAllowed;
  if (!getDialog().open) selection = null;
  if (selection?.phase === "ready" && performance.now() - selection.inputAt > selectionTimeoutMs) {
    Object.assign(selection, { phase: "refused", message: "The selection has lapsed. Cancel, and select it again." });
  }
  renderDialog();
}

function renderDialog() {
  const selected = selection;
  if (!selected) return;
  const { action, phase } = selected;
  const canConfirm = canOperate && (phase === "ready" || phase === "unknown");
  patchChildren(getDialog(), node("form", {
    oninput: () => { selected.inputAt = performance.now(); },
    onsubmit: (/** @type {Event} */ event) => {
      event.preventDefault();
      if (canConfirm) confirmAction(selected);
    },
  },
  node("h2", null, action.title),
  node("p", null, action.consequence),
  action.numberField && node("label", null, action.numberField.label,
    node("input", { id: "action-number", type: "number", min: 0, step: "any", value: 1, required: true, readonly: phase === "unknown" })),
  node("label", null, action.needsReason ? "Reason (required)" : "Reason",
    node("input", { id: "action-reason", maxlength: 500, autocomplete: "off", required: action.needsReason })),
  node("p.verdict", { class: phase, role: "status" }, canOperate ? selected.message : "The data is stale, so this cannot be confirmed."),
  node("div.buttons", null,
    node("button", { type: "button", onclick: () => getDialog().close() }, "Cancel"),
    node("button.primary", { type: "submit", disabled: !canConfirm }, "Confirm"))));
}
