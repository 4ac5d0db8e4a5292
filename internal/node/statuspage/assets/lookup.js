// The lookup of a payment or an address. Its output always belongs to the text in the input.

import { createElement, formatCount, getElement, renderInto } from "./dom.js";

/** @import { Account, Payment, PaymentDetails, Slot } from "./types" */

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
    createElement("span", "muted", ` (answered by ${payment.node} on ${payment.answeredAt.toLocaleString()}, at final height ${formatCount(payment.finalHeight)}${caveat})`),
    ...(payment.details ? [createElement("p", "", describeTransfers(payment.details))] : []));
}

/** @param {string} decimal */
function formatAmount(decimal) {
  return BigInt(decimal).toLocaleString("en-US");
}

/** @param {PaymentDetails} details */
function describeTransfers({ timestamp, transfers }) {
  const time = timestamp ? new Date(timestamp * 1000).toLocaleString() : "Not sealed yet";
  return `${time}: ${transfers.map(({ from, to, value }) => `${formatAmount(value)} from ${from} to ${to}`).join("; ")}`;
}

/** @param {Account} account */
function renderAccount(account) {
  const rows = (account.payments ?? []).map((details) =>
    createElement("p", "", describeTransfers(details), createElement("small", "muted", details.hash)));
  const absence = account.historyError ? `Its payments cannot be shown: ${account.historyError}` : "No payments.";
  renderOutput(account.historyError ? "warning" : "",
    createElement("b", "", `Balance ${formatAmount(account.balance)}`),
    `, ${formatCount(account.nonce)} payments sent`,
    createElement("span", "muted", ` (answered by ${account.node}, at final height ${formatCount(account.finalHeight)})`),
    ...(rows.length ? rows : [createElement("p", "", absence)]));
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

/** @param {unknown} error */
function convertToError(error) {
  return error instanceof Error ? error : new Error(String(error));
}

/** @param {(path: string, timeoutMilliseconds: number, headers: Record<string, string>) => Promise<unknown>} fetchJSON */
export function registerLookup(fetchJSON) {
  const input = /** @type {HTMLInputElement} */ (getElement("hash"));
  const fetchAnswer = async (/** @type {string} */ path) => fetchJSON(`status/cluster/${path}`, lookupTimeoutMilliseconds, getHeaders());
  const findPayment = async (/** @type {string} */ hash) => mergeWithRemembered(hash, await fetchAnswer(`payments/${hash}`).then(
    (payment) => ({ .../** @type {Payment} */ (payment), answeredAt: new Date() }), convertToError));
  const findAccount = (/** @type {string} */ address) => fetchAnswer(`addresses/${address}`).then(
    (account) => /** @type {Account} */ (account), convertToError);

  input.addEventListener("input", () => renderOutput(""));
  getElement("lookup").addEventListener("submit", async (event) => {
    event.preventDefault();
    const text = input.value.trim();
    const isAddress = /^0x[0-9a-f]{40}$/i.test(text);
    if (!isAddress && !/^0x[0-9a-f]{64}$/i.test(text)) {
      const refusal = text ? `"${text.slice(0, 80)}" is not a transaction hash or an address. ` : "";
      renderOutput("critical", `${refusal}Enter 0x and 64 or 40 hexadecimal digits.`);
      return;
    }
    renderOutput("", "Looking up…");
    const startVersion = outputVersion;
    const answer = await (isAddress ? findAccount(text) : findPayment(text.toLowerCase()));
    if (outputVersion !== startVersion) return;
    if (answer instanceof Error) renderOutput("critical", createElement("b", "", "Cannot tell"), `: ${answer.message}`);
    else if ("balance" in answer) renderAccount(answer);
    else renderPayment(answer);
  });
}
