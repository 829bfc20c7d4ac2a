// Who the page acts as. One load of the page has one token, and any change of it loads the
// page again, so the name shown, an open dialog and a retried write never belong to another token.

import { createNode as node, getElement, getValue, patchChildren } from "./dom.js";
import { showNotice } from "./notices.js";

const tokenKey = "fenmark-token", callerKey = "fenmark-caller";

/** Moves a token from the address to the tab's storage, and returns it. */
function takeAddressToken() {
  const parameters = new URLSearchParams(location.hash.slice(1)), token = parameters.get("token");
  if (token) {
    sessionStorage.setItem(tokenKey, token);
    parameters.delete("token");
    history.replaceState(null, "", `#${parameters}`);
  }
  return token;
}

export const pageToken = takeAddressToken() || (sessionStorage.getItem(tokenKey) ?? "");

addEventListener("hashchange", () => {
  if ((takeAddressToken() || pageToken) !== pageToken) location.reload();
});

export function signOut() {
  sessionStorage.clear();
  location.reload();
}

/** Tells the user if the tab last acted as somebody else. @param {string} caller */
export function announceCaller(caller) {
  const previous = sessionStorage.getItem(callerKey);
  if (previous && previous !== caller) showNotice("caller", "warning", `This tab now acts as ${caller}, not as ${previous}. Sign out if you are not ${caller}.`);
  sessionStorage.setItem(callerKey, caller);
}

export function requestToken() {
  const dialog = /** @type {HTMLDialogElement} */ (getElement("sign-in"));
  const handleSubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    sessionStorage.setItem(tokenKey, getValue("token"));
    location.reload();
  };
  patchChildren(dialog, node("form", { onsubmit: handleSubmit },
    node("h2", null, "Sign in to Fenmark"),
    node("p", null, pageToken && "The token is unknown or revoked. ", "Enter the token in your profile file. It is kept until you sign out or close this tab."),
    node("label", null, "Token", node("input", { id: "token", type: "password", required: true, autocomplete: "off" })),
    node("div.buttons", null, node("button.primary", { type: "submit" }, "Sign in"))));
  if (!dialog.open) dialog.showModal();
}
