// Element construction, updates in place, and number formats. Strings always become text nodes.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`element #${id} is missing`);
  return element;
}

/**
 * @param {string} tagName
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function createShape(tagName, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Gives parent the content of children, and keeps the existing nodes where it can. Replacing them would drop the
 * focus, the selection and any open tooltip at each poll.
 *
 * @param {Element} parent
 * @param {(Node | string)[]} children
 */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const next = typeof child === "string" ? new Text(child) : child;
    const current = parent.childNodes[index];
    if (!current) parent.append(next);
    else if (current instanceof Text && next instanceof Text) updateText(current, next.data);
    else if (current instanceof Element && next instanceof Element && current.nodeName === next.nodeName) updateElement(current, next);
    else current.replaceWith(next);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/**
 * Replaces only the characters that differ, so that a selection of the others stays.
 *
 * @param {Text} node
 * @param {string} text
 */
function updateText(node, text) {
  if (node.data === text) return;
  const commonLength = Math.min(node.length, text.length);
  let prefixLength = 0;
  let suffixLength = 0;
  while (prefixLength < commonLength && node.data[prefixLength] === text[prefixLength]) prefixLength++;
  while (prefixLength + suffixLength < commonLength && node.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) suffixLength++;
  node.replaceData(prefixLength, node.length - prefixLength - suffixLength, text.slice(prefixLength, text.length - suffixLength));
}

/**
 * @param {Element} current
 * @param {Element} next
 */
function updateElement(current, next) {
  for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) === value) continue;
    // The content security policy forbids setting the style attribute, but not the property.
    if (name === "style" && current instanceof HTMLElement) current.style.cssText = value;
    else current.setAttribute(name, value);
  }
  updateChildren(current, [...next.childNodes]);
}

/**
 * @param {string} id
 * @param {...(Node | string)} children
 */
export function renderInto(id, ...children) {
  updateChildren(getElement(id), children);
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds >= 0.9995) return `${seconds.toFixed(seconds < 10 ? 2 : 0)} s`;
  return `${(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
}

/** @param {number} count */
export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}
