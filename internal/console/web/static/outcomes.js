// What became of a write that was sent. A logged write may only have begun a plan, which can still fail.

import { callLeader, describeError, isTransient, waitFor } from "./api.js";
import { formatEnum } from "./format.js";
import { removeNotice, showNotice } from "./notices.js";

const pollDelayMs = 200, storagePrefix = "fenmark-write/";

/**
 * Keeps a write in the tab's storage until its outcome has been shown, so that a reload does not forget it.
 * @param {Action} action @param {string} key @param {Effect[]} predicted @param {string} caller
 */
export function storeWrite({ title, startsPlan, approvedPlanId }, key, predicted, caller) {
  const action = { title, startsPlan, approvedPlanId };
  sessionStorage.setItem(storagePrefix + key, JSON.stringify({ action, predicted, caller }));
}

/** @param {string} key */
export function removeStoredWrite(key) {
  sessionStorage.removeItem(storagePrefix + key);
}

/** The writes that earlier loads of the page left in doubt. */
const inheritedWrites = Object.keys(sessionStorage).filter((name) => name.startsWith(storagePrefix))
  .map((name) => ({ key: name.slice(storagePrefix.length), ...JSON.parse(sessionStorage[name]) }));

/** Only the caller that sent a write can cancel it. @param {string} currentCaller */
export function settleInheritedWrites(currentCaller) {
  for (const { action, key, predicted, caller } of inheritedWrites.splice(0)) {
    if (caller === currentCaller) {
      settleWrite(action, key, predicted);
    } else {
      showNotice(key, "warning", `${action.title}, by ${caller}: the outcome is UNKNOWN. Look in the audit log.`);
      removeStoredWrite(key);
    }
  }
}

/**
 * Bars the write with key from taking effect later. If it already has, the response is that write's.
 * @param {Action} action @param {string} key @param {AbortSignal} [cancellation] @returns {Promise<WriteResponse>}
 */
export function cancelWrite({ title }, key, cancellation) {
  const options = { idempotencyKey: key, reason: title.slice(0, 400) };
  return callLeader("Supervisor", "CancelWrite", { options }, cancellation);
}

/**
 * Cancels a write that is in doubt, and reports whether it had been logged.
 * @param {Action} action @param {string} key @param {Effect[]} predicted
 */
export async function settleWrite(action, key, predicted) {
  const { title } = action;
  showNotice(key, "pending",
    `${title}: the outcome is UNKNOWN. The write is no longer sent, and the page keeps asking whether it took effect.`);
  for (; ; await waitFor(pollDelayMs)) {
    try {
      const response = await cancelWrite(action, key);
      if (response.cancelled) {
        removeStoredWrite(key);
        return showNotice(key, "plain", `${title}: cancelled. It did not take effect, and cannot any more.`);
      }
      if (await reportOutcome(action, key, response, predicted)) {
        showNotice(key, "warning", `${title}: it TOOK EFFECT before it could be cancelled.`);
      }
      return;
    } catch (error) {
      if (!isTransient(error)) {
        removeStoredWrite(key);
        return showNotice(key, "warning",
          `${title}: the outcome is UNKNOWN (${describeError(error)}). Look in the audit log.`);
      }
    }
  }
}

/**
 * Shows what the operator has yet to learn of a logged write, and follows its plan to the end, if it has one.
 * @param {Action} action @param {string} key @param {WriteResponse} response @param {Effect[]} predicted
 * @returns {Promise<boolean>} The write has had its whole effect.
 */
export async function reportOutcome({ title, startsPlan, approvedPlanId }, key, response, predicted) {
  const { id, version, effects, unclearedBuses = [] } = response;
  if (unclearedBuses.length > 0) {
    showNotice(`${key}/uncleared`, "warning", `The report may not clear ${unclearedBuses.join(", ")}, where a fault ` +
      "could be newer than the report. Have the crew check it, and report again.");
  }
  const texts = effects.filter(({ text, warning }) => warning && !predicted.some((other) => other.text === text))
    .map(({ text }) => text);
  if (texts.length > 0) showNotice(`${key}/effects`, "warning", `${title}: ${texts.join(" ")}`);
  const planId = startsPlan ? id : approvedPlanId;
  if (planId) showNotice(key, "pending", `${title}: accepted as plan ${planId}, which is NOT finished yet.`);
  const failure = planId && await waitForPlan(planId, BigInt(version) - 1n);
  removeStoredWrite(key);
  if (failure) showNotice(key, "warning", `${title}: ${failure}. Treat both sides as LIVE, and check the diagram.`);
  else removeNotice(key);
  return !failure;
}

/** Returns "" once the plan is applied, or else how it ended. @param {string} planId @param {bigint} afterVersion */
async function waitForPlan(planId, afterVersion) {
  for (; ; await waitFor(pollDelayMs)) {
    try {
      /** @type {{plans: Plan[], version: string, prunedVersion: string}} */
      const listed = await callLeader("Supervisor", "ListPlans", { afterVersion: String(afterVersion) });
      const plan = listed.plans.find(({ id }) => id === planId);
      if (plan?.state === "STATE_APPLIED") return "";
      if (plan?.state === "STATE_FAILED" || plan?.state === "STATE_CANCELLED") return describeFailure(plan);
      if (!plan && BigInt(listed.prunedVersion) > afterVersion) return `the outcome of plan ${planId} is UNKNOWN`;
      if (BigInt(listed.version) > afterVersion) afterVersion = BigInt(listed.version);
    } catch (error) {
      if (!isTransient(error)) return `the outcome of plan ${planId} is UNKNOWN (${describeError(error)})`;
    }
  }
}

/** @param {Plan} plan */
function describeFailure({ id, state, steps }) {
  const missing = steps.filter((step) => step.state !== "STATE_DONE").map((step) =>
    `${step.switch} is NOT confirmed ${formatEnum(step.position)}${step.failure && ` (${step.failure})`}`);
  return [`plan ${id} ${state === "STATE_FAILED" ? "FAILED" : "was cancelled"}`, ...missing].join("; ");
}
