// Select, then confirm: every write goes through this dialog.

import { convertNextAction } from "./actions.js";
import { ApiError, callLeader, describeError, isTransient, waitFor } from "./api.js";
import { createNode as node, getElement, getValue, patchChildren } from "./dom.js";
import { showNotice } from "./notices.js";

/** A selection lapses after this time without input, so that nobody confirms an old decision. */
const selectionTimeoutMs = 60_000;
const retryTimeoutMs = 5000, retryDelayMs = 200, typingDelayMs = 300;

/**
 * @typedef {object} Selection
 * @property {Action} action
 * @property {string} key The idempotency key.
 * @property {number} inputAt
 * @property {"empty" | "checking" | "ready" | "refused" | "sending" | "unknown"} phase
 * @property {string} message
 * @property {Effect[]} effects
 * @property {NextAction} [nextAction] From a refusal.
 * @property {string} [checkedLogTimeMs] From the last dry run of a repair report.
 * @property {number} checkCount The number of checks begun. Only the last one's result is shown.
 * @property {boolean} isInDoubt The write has been sent, and may have taken effect or may yet.
 * @property {AbortController} controller Ends the selection's requests.
 */

/** @type {Selection | null} */
let selection = null;
/** @type {Context} */
let context;

/** @returns {HTMLDialogElement} */
const getDialog = () => getElement("confirmation");

/** Opens the dialog for action, and checks it with a dry run. @param {Action} action */
export async function selectAction(action) {
  closeDialog();
  const key = Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
  /** @type {Selection} */
  const selected = { action, key, inputAt: performance.now(), phase: "empty", message: "", effects: [], checkCount: 0, isInDoubt: false, controller: new AbortController() };
  selection = selected;
  renderDialog();
  getDialog().oncancel = closeDialog;
  getDialog().showModal();
  await showCheck(selected);
}

/** Shows the result of a dry run. An action with a number is checked after each change of it. @param {Selection} selected */
async function showCheck(selected) {
  const checkNumber = ++selected.checkCount, { numberField } = selected.action;
  const isEmpty = numberField && getValue("action-number") === "";
  Object.assign(selected, { effects: [], nextAction: undefined },
    isEmpty ? { phase: "empty", message: "Type a value to have it checked." } : { phase: "checking", message: "Checking…" });
  renderDialog();
  if (isEmpty) return;
  if (numberField) await waitFor(typingDelayMs);
  const isCurrent = () => selected.checkCount === checkNumber;
  try {
    const effects = isCurrent() && await checkWrite(selected);
    if (isCurrent()) Object.assign(selected, { effects, phase: "ready", message: "The check passed. This is a prediction, and is repeated when you confirm." });
  } catch (error) {
    if (isCurrent()) recordFailure(selected, error);
  }
  renderDialog();
}

/** @param {Selection} selected @returns {Promise<Effect[]>} */
async function checkWrite(selected) {
  const { effects, logTimeMs } = await sendWrite(selected, { dryRun: true, reason: "dry run" });
  selected.checkedLogTimeMs = logTimeMs;
  return effects;
}

/** Returns the request of action with its selected options. @param {Action} action */
function applyChoices({ request, choices = [] }) {
  /** @type {Record<string, unknown>} */
  const merged = { ...request };
  choices.forEach(({ options }, index) => {
    for (const [field, value] of Object.entries(options[Number(getValue(`action-choice-${index}`))].request)) {
      merged[field] = Array.isArray(value) ? [merged[field] ?? [], value].flat() : value;
    }
  });
  return merged;
}

/** Retries through a change of leader, until the selection ends. @param {Selection} selected @param {{dryRun?: boolean, idempotencyKey?: string, checkedLogTimeMs?: string, reason: string}} options */
async function sendWrite(selected, options) {
  const { action, controller: { signal } } = selected;
  const request = { ...applyChoices(action), ...action.numberField?.buildRequest(Number(getValue("action-number"))), options };
  for (const deadline = performance.now() + retryTimeoutMs; ; await waitFor(retryDelayMs)) {
    signal.throwIfAborted();
    const wasInDoubt = selected.isInDoubt;
    selected.isInDoubt ||= !options.dryRun;
    try {
      return await callLeader("Supervisor", action.method, request, signal);
    } catch (error) {
      if (!isTransient(error)) selected.isInDoubt = wasInDoubt;
      if (!isTransient(error) || performance.now() > deadline) throw error;
    }
  }
}

/** @param {Selection} selected @param {unknown} error */
function recordFailure(selected, error) {
  const cause = describeError(error);
  if (error instanceof ApiError && !isTransient(error) && selected.isInDoubt) {
    // An earlier attempt may still commit, so the refusal is not final until the key is barred.
    showNotice(`${selected.key}/refusal`, "plain", `${selected.action.title}: a repeat was refused: ${cause}`);
    if (selection === selected) closeDialog();
  } else if (error instanceof ApiError && !isTransient(error)) {
    Object.assign(selected, { phase: "refused", message: `Refused: ${cause}`, effects: [], nextAction: error.nextAction });
  } else {
    Object.assign(selected, {
      phase: "unknown", message: selected.isInDoubt
        ? `The outcome is unknown: ${cause}. Confirming again cannot apply it twice. Cancel finds out what happened.`
        : `Nothing was changed: ${cause}. Confirm to try again.`,
    });
  }
}

/** @param {Selection} selected */
async function confirmAction(selected) {
  const reason = getValue("action-reason");
  Object.assign(selected, { phase: "sending", message: "Sending…", inputAt: performance.now() });
  renderDialog();
  try {
    const effects = selected.isInDoubt ? selected.effects : await checkWrite(selected);
    if (JSON.stringify(effects) === JSON.stringify(selected.effects)) {
      /** @type {{unclearedBuses?: string[], effects: Effect[]}} */
      const { unclearedBuses = [], effects: committedEffects } = await sendWrite(selected, { idempotencyKey: selected.key, checkedLogTimeMs: selected.checkedLogTimeMs, reason });
      if (unclearedBuses.length > 0) {
        showNotice(selected.key, "warning", `The report may not clear ${unclearedBuses.join(", ")}, where a fault could be newer than the report. Have the crew check it, and report again.`);
      }
      const unpredicted = committedEffects.filter(({ text, warning }) => warning && !effects.some((predicted) => predicted.text === text));
      if (unpredicted.length > 0) showNotice(`${selected.key}/effects`, "warning", `${selected.action.title}: ${unpredicted.map(({ text }) => text).join(" ")}`);
      selected.isInDoubt = false;
      if (selection === selected) closeDialog();
    } else {
      Object.assign(selected, { phase: "ready", effects, message: "Nothing was changed, because the effect is now different. Read it, and confirm again." });
    }
  } catch (error) {
    recordFailure(selected, error);
  }
  renderDialog();
}

export function closeDialog() {
  selection?.controller.abort();
  if (selection?.isInDoubt) settleWrite(selection);
  selection = null;
  getDialog().close();
}

/** Bars a write that is in doubt from taking effect later, and reports whether it already has. @param {Selection} selected */
async function settleWrite({ action: { title }, key }) {
  showNotice(key, "pending", `${title}: the outcome is UNKNOWN. The write is no longer sent, and the page keeps asking whether it took effect.`);
  for (; ; await waitFor(retryDelayMs)) {
    try {
      const { cancelled } = await callLeader("Supervisor", "CancelWrite", { options: { idempotencyKey: key, reason: title.slice(0, 400) } });
      if (cancelled) return showNotice(key, "plain", `${title}: cancelled. It did not take effect, and cannot any more.`);
      return showNotice(key, "warning", `${title}: it TOOK EFFECT before it could be cancelled.`);
    } catch (error) {
      if (!isTransient(error)) return showNotice(key, "warning", `${title}: the outcome is UNKNOWN (${describeError(error)}). Look in the audit log.`);
    }
  }
}

/** Follows the page's state: stale data disables Confirm. @param {Context} current */
export function updateConfirmation(current) {
  context = current;
  if (!getDialog().open) closeDialog();
  if (selection && ["ready", "unknown"].includes(selection.phase) && performance.now() - selection.inputAt > selectionTimeoutMs) {
    Object.assign(selection, { phase: "refused", message: "The selection has lapsed. Cancel, and select it again." });
  }
  renderDialog();
}

/** @param {NextAction} next */
function renderRemedy(next) {
  return node("div.next", null, node("span", null, next.text), convertNextAction(next, context.session).map((action) =>
    node("button", { type: "button", disabled: !context.canOperate, onclick: () => selectAction(action) }, action.label)));
}

function renderDialog() {
  const selected = selection;
  if (!selected) return;
  const { action, phase } = selected;
  const canConfirm = context.canOperate && (phase === "ready" || phase === "unknown");
  patchChildren(getDialog(), node("form", {
    "data-key": selected.key,
    oninput: () => { selected.inputAt = performance.now(); },
    onsubmit: (/** @type {Event} */ event) => {
      event.preventDefault();
      if (canConfirm) confirmAction(selected);
    },
  },
  node("h2", null, action.title),
  node("div", null, selected.effects.map(({ text, warning }) => node("p.effect", { class: warning && "warning" }, text))),
  action.consequence && node("p", null, action.consequence),
  action.choices?.map(({ label, options }, index) => node("label", null, label,
    node("select", { id: `action-choice-${index}`, disabled: selected.isInDoubt || phase === "sending", onchange: () => showCheck(selected) },
      options.map((option, value) => node("option", { value }, option.label))))),
  action.numberField && node("label", null, action.numberField.label,
    node("input", {
      id: "action-number", type: "number", min: 0, step: "any", required: true,
      placeholder: action.numberField.value === undefined ? "" : `now ${action.numberField.value}`,
      readonly: selected.isInDoubt || phase === "sending", oninput: () => showCheck(selected),
    })),
  node("label", null, action.reasonLabel ?? "Reason",
    node("input", { id: "action-reason", maxlength: 500, autocomplete: "off", required: Boolean(action.reasonLabel), readonly: selected.isInDoubt, pattern: ".*\\S.*", title: "Spaces alone are not a reason." })),
  node("p.verdict", { class: phase, role: "status" }, context.canOperate || phase !== "ready" ? selected.message : "The data is stale, so this cannot be confirmed."),
  node("div", null, selected.nextAction && renderRemedy(selected.nextAction)),
  node("div.buttons", null,
    node("button", { type: "button", onclick: closeDialog }, "Cancel"),
    node("button.primary", { type: "submit", disabled: !canConfirm }, "Confirm"))));
}
