// The list of tags, and how far each can be relied on.

import { buildTagRelease } from "./actions.js";
import { callLeader } from "./api.js";
import { createNode as node } from "./dom.js";
import { formatInstant, formatQuantity, formatRoute } from "./format.js";
import { renderChip, renderControl, renderPagedList, renderPanel, renderTable } from "./widgets.js";

/** Returns the least safe state among tags: a chip's tone, its label, and the text in the diagram. @param {Tag[]} tags */
export function getTagState(tags) {
  if (tags.some((tag) => tag.live && !tag.supplyUnknown && !tag.liveLine)) return { tone: "high", label: "tagged but LIVE", symbol: "TAG: LIVE" };
  if (tags.some((tag) => !tag.confirmed)) return { tone: "unconfirmed", label: "tag not confirmed", symbol: "TAG PENDING" };
  if (tags.some((tag) => tag.supplyUnknown)) return { tone: "high", label: "tagged, voltage unknown", symbol: "TAG: UNKNOWN" };
  if (tags.length > 0 && tags.every((tag) => tag.liveLine)) return { tone: "tagged", label: "live-line work", symbol: "LIVE LINE" };
  return tags.length > 0 && { tone: "tagged", label: "tagged", symbol: "TAG" };
}

/** Returns a stale tag without its claim that the segment is dead. @param {Tag} tag @returns {Tag} */
export function expireTagProof(tag) {
  return tag.switch || tag.live ? tag : { ...tag, live: true, supplyUnknown: true };
}

/** @param {Context} context @param {Tag[]} tags */
export function renderTags(context, tags) {
  return renderPagedList(context.route, "page", tags, (pageTags) => renderTagTable(context, pageTags));
}

/** @param {Context} context @param {Tag[]} tags */
function renderTagTable(context, tags) {
  return renderTable(["Tag", "On", "Holder", "Crew and work", "Placed", "State", ""], tags.map((tag) => [
    tag.id,
    node("a", { href: tag.feeder !== "" && formatRoute({ view: "feeder", feeder: tag.feeder, segment: tag.segment, switch: tag.switch }) },
      tag.switch ? `switch ${tag.switch}` : `segment ${tag.segment}`, tag.bus !== tag.segment && ` (bus ${tag.bus})`),
    tag.holder, node("span.text.reason", null, tag.reason), node("time", null, formatInstant(tag.placedUnixMs)),
    [tag.confirmed ? renderChip("tagged", "Confirmed") : renderChip("unconfirmed", "Not confirmed"),
      tag.liveLine ? renderChip("notice", "Live line") : tag.live && renderChip("high", tag.supplyUnknown ? "Voltage unknown" : "LIVE"),
      tag.confirmed && !tag.switch && !tag.live && !tag.liveLine && renderChip("", "Dead"),
      tag.openFuses?.map((id) => renderChip("notice", `${id} attested open`))],
    buildTagRelease(tag.id, tag.holder, context.session).map((action) => renderControl(context, action)),
  ]), "No tags.", tags.map((tag) => tag.id));
}

/** @type {View<{tags: Tag[]}>} */
export const tagsView = {
  isLive: true,
  reloadMs: 700,
  loadData: () => callLeader("Supervisor", "ListTags"),
  renderContent: ({ tags }, context) => [
    node("div.title", null, node("h1", null, "Tags"), node("span", null, "To place one, select a segment or a switch on its feeder's diagram.")),
    renderPanel("All tags", node("span", null, formatQuantity(tags.length, "tag")), renderTags(context, context.isStale ? tags.map(expireTagProof) : tags)),
  ],
};
