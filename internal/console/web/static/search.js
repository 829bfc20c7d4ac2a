import { callConsole, describeError } from "./api.js";
import { createNode as node, getElement, getValue, patchChildren } from "./dom.js";
import { formatRoute } from "./format.js";

/** @type {Child} */
let results = null;

/** @param {Match} match @returns {Route} */
function getMatchRoute({ kind, id, substation, feeder, segment }) {
  if (!feeder) return { view: "substation", substation };
  return { view: "feeder", feeder, segment, switch: kind === "switch" ? id : "", incident: kind === "incident" ? id : "" };
}

/** @param {Child} content */
function showResults(content) {
  results = content;
  patchChildren(getElement("search-results"), results);
}

/** @returns {Promise<Match | undefined>} The best match. */
async function runSearch() {
  const query = getValue("search");
  try {
    /** @type {{matches: Match[]}} */
    const { matches } = await callConsole("Search", { query });
    if (query !== getValue("search")) return;
    showResults(query && (matches.length === 0 ? node("p.empty", null, "No id starts with that.") : matches.map((match) =>
      node("a", { "data-key": `${match.kind}/${match.id}`, href: formatRoute(getMatchRoute(match)), onclick: () => setTimeout(clearSearch) },
        match.id, node("small", null, match.kind, match.feeder && match.kind !== "feeder" && ` on ${match.feeder}`)))));
    return matches[0];
  } catch (error) {
    showResults(node("p.empty", null, describeError(error)));
  }
}

function clearSearch() {
  /** @type {HTMLInputElement} */ (getElement("search")).value = "";
  showResults(null);
}

/** @param {KeyboardEvent} event */
async function handleKey(event) {
  const match = event.key === "Enter" && await runSearch();
  if (match) location.hash = formatRoute(getMatchRoute(match));
  if (match || event.key === "Escape") clearSearch();
}

export function renderSearch() {
  return node("div.search", null,
    node("input", { id: "search", type: "search", autocomplete: "off", "aria-label": "Search", placeholder: "Feeder, switch, bus, incident", oninput: runSearch, onkeydown: handleKey }),
    node("div", { id: "search-results" }, results));
}
