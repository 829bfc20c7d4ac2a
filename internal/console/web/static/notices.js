// The outcomes of the operator's own actions. Each stays until it is dismissed.

import { createNode as node, getElement, patchChildren } from "./dom.js";

/** @typedef {"pending" | "warning" | "plain"} NoticeKind A pending notice cannot be dismissed. */

/** @type {Map<string, {kind: NoticeKind, text: string}>} */
const notices = new Map();

function renderNotices() {
  patchChildren(getElement("notices"), [...notices].map(([key, { kind, text }]) => node("div.notice-bar", { "data-key": key, class: kind },
    node("span", null, text), kind !== "pending" && node("button", { onclick: () => removeNotice(key) }, "Dismiss"))));
}

/** Adds a notice, or replaces the one with that key. @param {string} key @param {NoticeKind} kind @param {string} text */
export function showNotice(key, kind, text) {
  notices.set(key, { kind, text });
  renderNotices();
}

/** @param {string} key */
export function removeNotice(key) {
  notices.delete(key);
  renderNotices();
}

addEventListener("beforeunload", (event) => {
  if ([...notices.values()].some(({ kind }) => kind === "pending")) event.preventDefault();
});
