const countFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const clockFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const dateFormat = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });

/** @param {number | string} value */
export function formatCount(value) {
  return countFormat.format(Number(value));
}

/** Returns "1 tag" or "2 tags". @param {number} count @param {string} noun */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Turns MODE_SUPPLY_ONLY into "supply only". @param {string} name */
export function formatEnum(name) {
  return name.slice(name.indexOf("_") + 1).toLowerCase().replaceAll("_", " ");
}

/** Returns the local time of day. @param {number | string} unixMs */
export function formatClock(unixMs) {
  return clockFormat.format(Number(unixMs));
}

/** Returns the local time to the millisecond, with the date unless it is today. @param {string} unixMs */
export function formatInstant(unixMs) {
  const instant = new Date(Number(unixMs));
  const date = instant.toDateString() === new Date().toDateString() ? "" : `${dateFormat.format(instant)} `;
  return `${date}${formatClock(unixMs)}.${String(instant.getMilliseconds()).padStart(3, "0")}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.max(0, Math.floor(durationMs / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** Returns the URL fragment of route. @param {Route} route */
export function formatRoute(route) {
  const entries = Object.entries(route).filter(([name, value]) => value && !(name === "incident" && value === "0"));
  return `#${new URLSearchParams(entries)}`;
}
