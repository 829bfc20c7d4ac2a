// The Connect protocol's JSON form, over fetch.

const tokenKey = "fenmark-token";
const callTimeoutMs = 4000;

export class ApiError extends Error {
  /** @param {string} code A Connect error code. @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** Reports whether the request may succeed, or may have succeeded, despite error. @param {unknown} error */
export function isTransient(error) {
  return !(error instanceof ApiError) || error.code === "unavailable" || error.code === "deadline_exceeded";
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof ApiError ? error.message : "the supervisor does not answer";
}

/** Keeps token until the tab closes. @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(tokenKey, token);
}

/** @param {string} path @param {RequestInit} options @param {string} [contentType] */
export async function sendRequest(path, options, contentType = "application/json") {
  const headers = { Authorization: `Bearer ${encodeURI(sessionStorage.getItem(tokenKey) ?? "")}`, "Content-Type": contentType };
  const response = await fetch(path, { signal: AbortSignal.timeout(callTimeoutMs), ...options, headers });
  if (response.ok) return response;
  if (response.headers.get("Content-Type")?.startsWith("application/json")) {
    const { code, message } = await response.json();
    throw new ApiError(code, message);
  }
  throw new ApiError(response.status >= 500 ? "unavailable" : "unknown", await response.text());
}

/** @param {string} path @param {object} request */
async function callMethod(path, request) {
  return (await sendRequest(path, { method: "POST", body: JSON.stringify(request) })).json();
}

/** Calls a ConsoleService method on the replica that served the page. @param {string} method @param {object} request */
export function callConsole(method, request = {}) {
  return callMethod(`fenmark.v1.ConsoleService/${method}`, request);
}

/** Calls a method on the leader. @param {"Console" | "Supervisor"} service @param {string} method @param {object} request */
export function callLeader(service, method, request = {}) {
  return callMethod(`leader/fenmark.v1.${service}Service/${method}`, request);
}

/** Yields each overview until the stream ends. @param {AbortSignal} signal @returns {AsyncGenerator<Overview>} */
export async function* watchOverview(signal) {
  // An envelope is a flags byte, a 32-bit length and the JSON.
  const headerBytes = 5, endOfStreamFlag = 2;
  const body = new Uint8Array([0, 0, 0, 0, 2, ...new TextEncoder().encode("{}")]);
  const response = await sendRequest("fenmark.v1.ConsoleService/WatchOverview", { method: "POST", body, signal }, "application/connect+json");
  const reader = /** @type {ReadableStream<Uint8Array>} */ (response.body).getReader();
  let buffer = new Uint8Array(0);
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const joined = new Uint8Array(buffer.length + chunk.value.length);
    joined.set(buffer);
    joined.set(chunk.value, buffer.length);
    buffer = joined;
    while (buffer.length >= headerBytes) {
      const end = headerBytes + new DataView(buffer.buffer, buffer.byteOffset).getUint32(1);
      if (buffer.length < end) break;
      if (buffer[0] & endOfStreamFlag) return;
      yield JSON.parse(new TextDecoder().decode(buffer.subarray(headerBytes, end)));
      buffer = buffer.subarray(end);
    }
  }
}

/** @param {number} delayMs */
export function waitFor(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}
