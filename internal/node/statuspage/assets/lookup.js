// The lookup of a payment or an address. Its output always belongs to the text in the input.

import { createElement, formatCount, getElement, renderInto } from "./dom.js";
import { describePayment, formatAmount, formatTime } from "./payments.js";

/** @import { Account, Assets, Payment, PaymentDetails, Slot } from "./types" */

const lookupTimeoutMilliseconds = 8000;
const maxRememberedCount = 1000;
const unauthorizedStatus = 401;
const unknownReason = "no block of this chain holds a payment with this hash, and no producer has accepted one. " +
  "It was refused, has not arrived, or is on another chain. Its signed bytes may still execute if someone sends them";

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

/** @typedef {Payment & { answeredAt: Date, token: string }} DatedPayment */

/** @param {string} node */
function describeEarlierRelease(node) {
  return createElement("p", "", `Other assets and the transfers are not shown: ${node} or the node that asked it runs ` +
    "an earlier release, which names no assets.");
}

/**
 * @param {PaymentDetails} details
 * @param {Assets} assets
 */
function createPaymentRow(details, assets) {
  return createElement("p", "", describePayment(details, assets), createElement("small", "muted", details.hash));
}

/** @param {DatedPayment} payment */
function renderPayment(payment) {
  const formatSlot = (/** @type {Slot} */ slot) => `block ${formatCount(slot.block)}, index ${formatCount(slot.index)}`;
  const isCertain = payment.hasQuorum || payment.status === "final" || payment.status === "rejected";
  const caveat = isCertain ? "" : ". It has no quorum, so producers out of reach may know more";
  const reason = payment.status === "unknown" ? unknownReason : payment.reason;
  const { details, assets } = payment;
  renderOutput(isCertain ? "" : "warning",
    createElement("b", "", payment.status),
    payment.slot ? ` at ${formatSlot(payment.slot)}` : "",
    reason ? `: ${reason}` : "",
    ...(payment.voided ?? []).map((slot) => `; voided at ${formatSlot(slot)}`),
    createElement("span", "muted", ` (answered by ${payment.node} on ${formatTime(payment.answeredAt)}, ` +
      `at final height ${formatCount(payment.finalHeight)}${caveat})`),
    details && !payment.slot ? createElement("p", "", "The chain does not hold this, so none of it has happened:") : "",
    details ? (assets ? createPaymentRow(details, assets) : describeEarlierRelease(payment.node)) : "");
}

/**
 * @param {Account} account
 * @param {Assets} assets
 */
function createHistoryRows(account, assets) {
  const payments = account.payments ?? [];
  let heading = "Its retained final payments, newest first:";
  if (account.historyError) heading = `Its payments cannot be shown: ${account.historyError}`;
  else if (payments.length === 0) heading = "No payments.";
  else if (account.hasOlderPayments) {
    heading = `Only its newest ${payments.length} final payments are shown; zanzibar statement lists the older ones.`;
  }
  return [createElement("p", "", heading), ...payments.map((details) => createPaymentRow(details, assets))];
}

/** @param {Account} account */
function renderAccount(account) {
  const { assets, assetBalances = [] } = account;
  const balances = [
    formatAmount(account.balance, undefined, {}),
    ...assetBalances.map(({ asset, value }) => formatAmount(value, asset, assets ?? {})),
  ];
  const omittedCount = account.assetBalanceCount - assetBalances.length;
  renderOutput(account.historyError || account.isFrozen || !assets ? "warning" : "",
    createElement("b", "", `Balance ${balances.join("; ")}`),
    omittedCount > 0 ? `; and ${formatCount(omittedCount)} more assets` : "",
    `, not counting holds. ${account.isFrozen ? "The account is frozen. " : ""}Account nonce ${formatCount(account.nonce)}`,
    createElement("span", "muted", ` (answered by ${account.node}, at final height ${formatCount(account.finalHeight)})`),
    ...(assets ? createHistoryRows(account, assets) : [describeEarlierRelease(account.node)]));
}

/**
 * Reports whether token, which a node has accepted earlier, has not expired since. A public chain needs none.
 *
 * @param {string} token
 */
function isTokenCurrent(token) {
  if (token === "") return true;
  try {
    const claims = JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
    return Date.now() < claims.exp * 1000;
  } catch {
    return false;
  }
}

/**
 * A remembered payment is shown only with the token that has fetched it, and never after a node has refused a token.
 *
 * @param {string} hash
 * @param {string} token
 * @param {DatedPayment | Error} answer
 */
function mergeWithRemembered(hash, token, answer) {
  if (answer instanceof Error || !(answer.hasQuorum || answer.status === "final")) {
    const remembered = finalPayments.get(hash);
    return remembered?.token === token && isTokenCurrent(token) ? remembered : answer;
  }
  finalPayments.delete(hash);
  if (answer.status === "final") finalPayments.set(hash, answer);
  if (finalPayments.size > maxRememberedCount) finalPayments.delete([...finalPayments.keys()][0]);
  return answer;
}

/** @param {unknown} error */
function convertToError(error) {
  return error instanceof Error ? error : new Error(String(error));
}

/** @param {(path: string, timeoutMilliseconds: number, headers: Record<string, string>) => Promise<unknown>} fetchJSON */
export function registerLookup(fetchJSON) {
  const input = /** @type {HTMLInputElement} */ (getElement("hash"));
  const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
  const fetchAnswer = (/** @type {string} */ path, /** @type {string} */ token) =>
    fetchJSON(`status/cluster/${path}`, lookupTimeoutMilliseconds, token ? { Authorization: `Bearer ${token}` } : {})
      .catch((error) => {
        if (error.cause === unauthorizedStatus) finalPayments.clear();
        throw error;
      });
  const findPayment = async (/** @type {string} */ hash, /** @type {string} */ token) =>
    mergeWithRemembered(hash, token, await fetchAnswer(`payments/${hash}`, token).then(
      (payment) => ({ .../** @type {Payment} */ (payment), answeredAt: new Date(), token }), convertToError));
  const findAccount = (/** @type {string} */ address, /** @type {string} */ token) =>
    fetchAnswer(`addresses/${address}`, token).then((account) => /** @type {Account} */ (account), convertToError);

  for (const field of [input, tokenInput]) field.addEventListener("input", () => renderOutput(""));
  getElement("lookup").addEventListener("submit", async (event) => {
    event.preventDefault();
    const text = input.value.trim();
    const isAddress = /^0x[0-9a-f]{40}$/i.test(text);
    if (!isAddress && !/^0x[0-9a-f]{64}$/i.test(text)) {
      const refusal = text ? `"${text.slice(0, 80)}" is not a transaction hash or an address. ` : "";
      renderOutput("critical", `${refusal}Enter 0x and 64 or 40 hexadecimal digits.`);
      return;
    }
    const token = tokenInput.value.trim();
    if (!/^[!-~]*$/.test(token)) {
      renderOutput("critical", "The token has a space or a character that is not ASCII. Paste it again.");
      return;
    }
    renderOutput("", "Looking up…");
    const startVersion = outputVersion;
    const answer = await (isAddress ? findAccount(text, token) : findPayment(text.toLowerCase(), token));
    if (outputVersion !== startVersion) return;
    try {
      if (answer instanceof Error) throw answer;
      if ("balance" in answer) renderAccount(answer);
      else renderPayment(answer);
    } catch (error) {
      renderOutput("critical", createElement("b", "", "Cannot tell"), `: ${convertToError(error).message}`);
    }
  });
}
