// The payment lookup. Its output always belongs to the hash in the input.

import { createElement, formatCount, getElement, renderInto } from "./dom.js";

/** @import { Payment, Slot } from "./types" */

const lookupTimeoutMilliseconds = 8000;
const maxRememberedCount = 1000;

/**
 * The final payments that this page has shown, by hash, for when no node with a quorum is in reach any more.
 *
 * @type {Map<string, DatedPayment>}
 */
const finalPayments = new Map();
/** Counts the changes of the output, so that a late answer to an earlier lookup is dropped. */
let outputVersion = 0;

/**
 * @param {string} severity
 * @param {...(Node | string)} children
 */
function renderOutput(severity, ...children) {
  outputVersion++;
  getElement("payment").className = severity;
  renderInto("payment", ...children);
}

/** @typedef {Payment & { answeredAt: Date }} DatedPayment */

/** @param {DatedPayment} payment */
function renderPayment(payment) {
  const formatSlot = (/** @type {Slot} */ slot) => `block ${formatCount(slot.block)}, index ${formatCount(slot.index)}`;
  const isCertain = payment.hasQuorum || payment.status === "final" || payment.status === "rejected";
  const caveat = isCertain ? "" : ". It has no quorum, so producers out of reach may know more";
  renderOutput(isCertain ? "" : "warning",
    createElement("b", "", payment.status),
    payment.slot ? ` at ${formatSlot(payment.slot)}` : "",
    payment.reason ? `: ${payment.reason}` : "",
    ...(payment.voided ?? []).map((slot) => `; voided at ${formatSlot(slot)}`),
    createElement("span", "muted", ` (answered by ${payment.node} on ${payment.answeredAt.toLocaleString()}, at final height ${formatCount(payment.finalHeight)}${caveat})`));
}

/**
 * @param {string} hash
 * @param {DatedPayment | Error} answer
 */
function mergeWithRemembered(hash, answer) {
  if (answer instanceof Error || !(answer.hasQuorum || answer.status === "final")) return finalPayments.get(hash) ?? answer;
  finalPayments.delete(hash);
  if (answer.status === "final") finalPayments.set(hash, answer);
  if (finalPayments.size > maxRememberedCount) finalPayments.delete([...finalPayments.keys()][0]);
  return answer;
}

/** @returns {Record<string, string>} */
function getHeaders() {
  const token = /** @type {HTMLInputElement} */ (getElement("token")).value.trim();
  return token ? { Authorization: `Bearer ${token}` } : {};
}

/** @param {(path: string, timeoutMilliseconds: number, headers: Record<string, string>) => Promise<unknown>} fetchJSON */
export function registerLookup(fetchJSON) {
  const input = /** @type {HTMLInputElement} */ (getElement("hash"));
  input.addEventListener("input", () => renderOutput(""));
  getElement("lookup").addEventListener("submit", async (event) => {
    event.preventDefault();
    const text = input.value.trim();
    const hash = text.toLowerCase();
    if (!/^0x[0-9a-f]{64}$/.test(hash)) {
      renderOutput("critical", `${text ? `"${text.slice(0, 80)}" is not a transaction hash. ` : ""}Enter 0x and 64 hexadecimal digits.`);
      return;
    }
    renderOutput("", "Looking up…");
    const startVersion = outputVersion;
    const answer = mergeWithRemembered(hash, await fetchJSON(`status/cluster/payments/${hash}`, lookupTimeoutMilliseconds, getHeaders()).then(
      (payment) => ({ .../** @type {Payment} */ (payment), answeredAt: new Date() }),
      (error) => (error instanceof Error ? error : new Error(String(error)))));
    if (outputVersion !== startVersion) return;
    if (answer instanceof Error) renderOutput("critical", createElement("b", "", "Cannot tell"), `: ${answer.message}`);
    else renderPayment(answer);
  });
}
