// Views describe elements, and patchChildren updates the page in place, so focus,
// scrolling and clicks survive a refresh. A string is only ever a text node or an attribute.

/**
 * Describes an element. An attribute whose name starts with "on" is a handler; one
 * that is false or undefined is left out. An element with a "data-key" is reused only for
 * that key, so the focus stays with its row when rows come, go or move.
 * @param {string} selector A tag name and optional classes, such as "td.number".
 * @param {Record<string, unknown> | null} attributes
 * @param {Child[]} children
 * @returns {VirtualNode}
 */
export function createNode(selector, attributes, ...children) {
  const [tag, ...classes] = selector.split(".");
  const className = [...classes, attributes?.class].filter(Boolean).join(" ");
  return { tag, attributes: { ...attributes, class: className || undefined }, children: flattenChildren(children) };
}

/** @param {Child} child @returns {(VirtualNode | string)[]} */
function flattenChildren(child) {
  if (Array.isArray(child)) return child.flatMap(flattenChildren);
  if (child === false || child === null || child === undefined || child === "") return [];
  return [typeof child === "number" ? String(child) : child];
}

/** @type {WeakMap<Node, VirtualNode>} */
const rendered = new WeakMap();

/** Makes the children of parent match content. @param {Element} parent @param {Child} content */
export function patchChildren(parent, content) {
  const focused = /** @type {HTMLElement | null} */ (document.activeElement);
  patchNodes(parent, flattenChildren(content));
  // Moving an element takes the focus from it.
  if (focused?.isConnected && focused !== document.activeElement) focused.focus({ preventScroll: true });
}

/** @param {VirtualNode | string | undefined} node */
function getKey(node) {
  return typeof node === "object" ? node.attributes["data-key"] : undefined;
}

/** @param {Element} parent @param {(VirtualNode | string)[]} nodes */
function patchNodes(parent, nodes) {
  /** Children that share a key, or have none, are reused in order. @type {Map<unknown, ChildNode[]>} */
  const candidates = new Map();
  for (const child of [...parent.childNodes].reverse()) {
    const key = getKey(rendered.get(child));
    if (!candidates.has(key)) candidates.set(key, []);
    candidates.get(key)?.push(child);
  }
  const patched = new Set(nodes.map((node) => patchNode(parent, candidates.get(getKey(node))?.pop() ?? null, node)));
  for (const child of [...parent.childNodes]) if (!patched.has(child)) child.remove();
  let next = parent.firstChild;
  for (const child of patched) {
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

/** Replaces each bidirectional control character with its escape sequence, since it would reorder the rest of the line. @param {string} text */
function escapeBidiControls(text) {
  return text.replace(/\p{Bidi_Control}/gu, (control) => `\\u${control.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/** @param {Element} parent @param {ChildNode | null} existing @param {VirtualNode | string} node @returns {ChildNode} */
function patchNode(parent, existing, node) {
  if (typeof node === "string") {
    const text = escapeBidiControls(node);
    if (!(existing instanceof Text)) return new Text(text);
    if (existing.data !== text) existing.data = text;
    return existing;
  }
  let previous = existing && rendered.get(existing);
  let element = /** @type {Element} */ (existing);
  if (previous?.tag !== node.tag) {
    element = document.createElementNS(node.tag === "svg" ? "http://www.w3.org/2000/svg" : parent.namespaceURI, node.tag);
    previous = undefined;
  }
  for (const name in { ...previous?.attributes, ...node.attributes }) {
    const value = node.attributes[name];
    if (value === previous?.attributes[name]) continue;
    if (name.startsWith("on")) Object.assign(element, { [name]: value ?? null });
    else if (value === false || value === undefined) element.removeAttribute(name);
    else element.setAttribute(name, value === true ? "" : String(value));
  }
  rendered.set(element, node);
  patchNodes(element, node.children);
  return element;
}

/** @template {HTMLElement} [T=HTMLElement] @param {string} id */
export function getElement(id) {
  return /** @type {T} */ (document.getElementById(id));
}

/** Returns the text of the input or select with that id. @param {string} id */
export function getValue(id) {
  return /** @type {HTMLInputElement | null} */ (document.getElementById(id))?.value.trim() ?? "";
}
