// The Connect protocol's JSON form, over fetch.

import { pageToken } from "./identity.js";

const callTimeoutMs = 4000;

export class ApiError extends Error {
  /** @param {string} code A Connect error code. @param {string} message @param {NextAction} [nextAction] */
  constructor(code, message, nextAction) {
    super(message);
    this.code = code;
    this.nextAction = nextAction;
  }
}

/** Reports whether the request may succeed, or may have succeeded, despite error. @param {unknown} error */
export function isTransient(error) {
  return !(error instanceof ApiError) || ["unavailable", "deadline_exceeded", "canceled"].includes(error.code);
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof ApiError ? error.message : "the supervisor does not answer";
}

/** @param {string} path @param {RequestInit} options @param {string} [contentType] */
export async function sendRequest(path, options, contentType = "application/json") {
  const headers = { ...options.headers, Authorization: `Bearer ${encodeURI(pageToken)}`, "Content-Type": contentType };
  const response = await fetch(path, { ...options, signal: options.signal ?? AbortSignal.timeout(callTimeoutMs), headers });
  if (response.ok) return response;
  if (response.headers.get("Content-Type")?.startsWith("application/json")) {
    const { code, message } = await response.json(), nextAction = response.headers.get("Fenmark-Next-Action");
    throw new ApiError(code, message, nextAction ? JSON.parse(decodeURIComponent(nextAction)) : undefined);
  }
  throw new ApiError(response.status >= 500 ? "unavailable" : "unknown", await response.text());
}

/** @param {string} path @param {object} request @param {AbortSignal} [cancellation] */
async function callMethod(path, request, cancellation) {
  const signal = cancellation && AbortSignal.any([cancellation, AbortSignal.timeout(callTimeoutMs)]);
  return (await sendRequest(path, { method: "POST", body: JSON.stringify(request), signal })).json();
}

/** Calls a ConsoleService method on the replica that served the page. @param {string} method @param {object} request @param {AbortSignal} [cancellation] */
export function callConsole(method, request = {}, cancellation) {
  return callMethod(`fenmark.v1.ConsoleService/${method}`, request, cancellation);
}

/** Calls a method on the leader. @param {"Console" | "Supervisor"} service @param {string} method @param {object} request @param {AbortSignal} [cancellation] */
export function callLeader(service, method, request = {}, cancellation) {
  return callMethod(`leader/fenmark.v1.${service}Service/${method}`, request, cancellation);
}

/**
 * Yields each overview until the stream ends.
 * @param {AbortSignal} signal
 * @param {boolean} acceptsGzip Has long overviews compressed, which costs the replica CPU time.
 * @param {() => void} onData Is called whenever bytes arrive.
 * @returns {AsyncGenerator<Overview>}
 */
export async function* watchOverview(signal, acceptsGzip, onData) {
  // An envelope is a flags byte, a 32-bit length and the JSON.
  const headerBytes = 5, compressedFlag = 1, endOfStreamFlag = 2;
  const body = new Uint8Array([0, 0, 0, 0, 2, ...new TextEncoder().encode("{}")]);
  const headers = { "Connect-Accept-Encoding": acceptsGzip ? "gzip" : "identity" };
  const response = await sendRequest("fenmark.v1.ConsoleService/WatchOverview", { method: "POST", body, signal, headers }, "application/connect+json");
  const reader = /** @type {ReadableStream<Uint8Array>} */ (response.body).getReader();
  let buffer = new Uint8Array(0);
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    onData();
    const joined = new Uint8Array(buffer.length + chunk.value.length);
    joined.set(buffer);
    joined.set(chunk.value, buffer.length);
    buffer = joined;
    while (buffer.length >= headerBytes) {
      const end = headerBytes + new DataView(buffer.buffer, buffer.byteOffset).getUint32(1);
      if (buffer.length < end) break;
      if (buffer[0] & endOfStreamFlag) return;
      const message = new Blob([buffer.subarray(headerBytes, end)]).stream();
      yield await new Response(buffer[0] & compressedFlag ? message.pipeThrough(new DecompressionStream("gzip")) : message).json();
      buffer = buffer.subarray(end);
    }
  }
}

/** @param {number} delayMs */
export function waitFor(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}
