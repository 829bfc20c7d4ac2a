// Select, then confirm: every write goes through this dialog.

import { convertNextAction } from "./actions.js";
import { ApiError, callLeader, describeError, isTransient, waitFor } from "./api.js";
import { createNode as node, getElement, getValue, patchChildren } from "./dom.js";
import { cancelWrite, removeStoredWrite, reportOutcome, settleWrite, storeWrite } from "./outcomes.js";

/** A selection lapses after this time without input, so that nobody confirms an old decision. */
const selectionTimeoutMs = 60_000;
const retryTimeoutMs = 5000, retryDelayMs = 200, typingDelayMs = 300, renewalIntervalMs = 1000;

/**
 * @typedef {object} Selection
 * @property {Action} action
 * @property {string} id
 * @property {string} key The idempotency key. A new one replaces a key that has been barred.
 * @property {number} inputAt
 * @property {"empty" | "checking" | "ready" | "refused" | "sending" | "unknown"} phase
 * @property {string} message
 * @property {Effect[]} effects Those on display.
 * @property {Effect[]} [reviewedEffects] Those that the operator's last input brought up. Only they can be confirmed.
 * @property {NextAction} [nextAction] From a refusal.
 * @property {string} [checkedLogTimeMs] From the dry run that preceded the first sending of a repair report.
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

function createKey() {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Opens the dialog for action, and checks it with a dry run. @param {Action} action */
export async function selectAction(action) {
  closeDialog();
  /** @type {Selection} */
  const selected = { action, id: createKey(), key: createKey(), inputAt: performance.now(), phase: "empty", message: "", effects: [], checkCount: 0, isInDoubt: false, controller: new AbortController() };
  selection = selected;
  renderDialog();
  getDialog().oncancel = closeDialog;
  getDialog().showModal();
  await showCheck(selected);
  for (await waitFor(renewalIntervalMs); selection === selected; await waitFor(renewalIntervalMs)) {
    if (selected.phase === "ready" && !document.hidden) await renewEffects(selected);
  }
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
    if (!isCurrent()) return;
    const { effects } = await retryCall(selected, () => checkWrite(selected));
    if (isCurrent()) {
      showEffects(selected, effects, "The check passed. This is a prediction, and is repeated when you confirm.");
    }
  } catch (error) {
    if (isCurrent()) recordFailure(selected, error);
  }
  renderDialog();
}

/** @param {Selection} selected @param {Effect[]} effects @param {string} message */
function showEffects(selected, effects, message) {
  Object.assign(selected, { phase: "ready", effects, reviewedEffects: effects, message });
}

/** @param {Effect[]} first @param {Effect[] | undefined} second */
function areEqual(first, second) {
  return JSON.stringify(first) === JSON.stringify(second);
}

/** Keeps the effects on display current. The operator may not have seen a change. @param {Selection} selected */
async function renewEffects(selected) {
  const checkNumber = selected.checkCount;
  let effects;
  try {
    ({ effects } = await checkWrite(selected));
  } catch (error) {
    if (isTransient(error)) return;
    effects = [{ text: `This would now be refused: ${describeError(error)}`, warning: true }];
  }
  if (selected.checkCount === checkNumber && selected.phase === "ready" && !areEqual(effects, selected.effects)) {
    Object.assign(selected, { effects, reviewedEffects: undefined, message: "The effect has changed. Read it again." });
    renderDialog();
  }
}

/** @param {Selection} selected */
function checkWrite(selected) {
  return sendWrite(selected, { dryRun: true, reason: "dry run" });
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

/**
 * @param {Selection} selected
 * @param {{dryRun?: boolean, idempotencyKey?: string, checkedLogTimeMs?: string, reason: string}} options
 * @returns {Promise<WriteResponse>}
 */
function sendWrite({ action, controller }, options) {
  const number = action.numberField?.buildRequest(Number(getValue("action-number")));
  return callLeader("Supervisor", action.method, { ...applyChoices(action), ...number, options }, controller.signal);
}

/**
 * Repeats call through a change of leader, until the selection ends.
 * @template T @param {Selection} selected @param {() => Promise<T>} call
 */
async function retryCall(selected, call) {
  for (const deadline = performance.now() + retryTimeoutMs; ; await waitFor(retryDelayMs)) {
    selected.controller.signal.throwIfAborted();
    try {
      return await call();
    } catch (error) {
      if (!isTransient(error) || performance.now() > deadline) throw error;
    }
  }
}

/** @param {Selection} selected @param {unknown} error */
function recordFailure(selected, error) {
  const cause = describeError(error);
  if (error instanceof ApiError && !isTransient(error) && !selected.isInDoubt) {
    Object.assign(selected, { phase: "refused", message: `Refused: ${cause}`, effects: [], nextAction: error.nextAction });
  } else {
    Object.assign(selected, {
      phase: "unknown", message: selected.isInDoubt
        ? `The outcome is unknown: ${cause}. Confirming again cannot apply it twice. Cancel finds out what happened.`
        : `Nothing was changed: ${cause}. Confirm to try again.`,
    });
  }
}

/**
 * Checks the write, and sends it if its effects are the reviewed ones. Every attempt has a check of its own.
 * @param {Selection} selected @param {string} reason
 * @returns {Promise<{logged: WriteResponse} | {effects: Effect[]}>} The response, or else the new effects.
 */
async function attemptWrite(selected, reason) {
  const { action, key, isInDoubt: wasInDoubt, controller: { signal } } = selected;
  let effects = selected.effects, refusal;
  try {
    const checked = await checkWrite(selected);
    if (areEqual(effects = checked.effects, selected.reviewedEffects)) {
      signal.throwIfAborted();
      selected.checkedLogTimeMs = wasInDoubt ? selected.checkedLogTimeMs : checked.logTimeMs;
      selected.isInDoubt = true;
      storeWrite(action, key, effects, context.session.caller);
      const options = { idempotencyKey: key, checkedLogTimeMs: selected.checkedLogTimeMs, reason };
      return { logged: await sendWrite(selected, options) };
    }
  } catch (error) {
    if (isTransient(error)) throw error;
    refusal = error;
  }
  // An earlier attempt may have caused the difference, or may still commit.
  if (wasInDoubt) {
    const response = await cancelWrite(action, key, signal);
    if (!response.cancelled) return { logged: response };
    selected.key = createKey();
  }
  removeStoredWrite(key);
  selected.isInDoubt = false;
  if (refusal) throw refusal;
  return { effects };
}

/** @param {Selection} selected */
async function confirmAction(selected) {
  const reason = getValue("action-reason");
  selected.checkCount++;
  Object.assign(selected, { phase: "sending", message: "Sending…", inputAt: performance.now() });
  renderDialog();
  try {
    const result = await retryCall(selected, () => attemptWrite(selected, reason));
    if ("effects" in result) {
      showEffects(selected, result.effects,
        "Nothing was changed, because the effect is now different. Read it, and confirm again.");
    } else if (selection === selected) {
      selected.isInDoubt = false;
      closeDialog();
      reportOutcome(selected.action, selected.key, result.logged, selected.effects);
    }
  } catch (error) {
    recordFailure(selected, error);
  }
  renderDialog();
}

export function closeDialog() {
  selection?.controller.abort();
  if (selection?.isInDoubt) settleWrite(selection.action, selection.key, selection.effects);
  selection = null;
  getDialog().close();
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
    "data-key": selected.id,
    oninput: () => { selected.inputAt = performance.now(); },
    onsubmit: (/** @type {Event} */ event) => {
      event.preventDefault();
      if (canConfirm) confirmAction(selected);
    },
  },
  node("h2", null, action.title),
  node("div", null, selected.effects.map(({ text, warning }) => node("p.effect", { class: warning && "warning" }, text))),
  action.consequence && node("p", null, action.consequence),
  action.choices?.map(({ label, options, isRequired }, index) => node("label", null, label,
    node("select", { id: `action-choice-${index}`, required: Boolean(isRequired),
      disabled: selected.isInDoubt || phase === "sending", onchange: () => showCheck(selected) },
      options.map((option, value) =>
        node("option", { value: isRequired && value === 0 ? "" : value }, option.label))))),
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
