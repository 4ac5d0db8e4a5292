// Polls the cluster's status and renders it. If the serving node stops answering, the page asks the others.

import { latencyTarget, renderGaps, renderLatency } from "./charts.js";
import { createElement, formatCount, formatDuration, getElement } from "./dom.js";
import { renderNodes } from "./nodes.js";

/** @import { Cluster, Payment, Slot } from "./types" */

const pollMilliseconds = 1000;
const statusTimeoutMilliseconds = 2500;
const lookupTimeoutMilliseconds = 12000;
const ownURL = ".";

/** The base URLs that can serve the status. The first is in use. */
let sourceURLs = [ownURL];
let updatedAt = performance.now();
let lookupCount = 0;

/**
 * @param {string} path
 * @param {number} timeoutMilliseconds
 * @returns {Promise<unknown>}
 */
async function fetchJSON(path, timeoutMilliseconds) {
  const response = await fetch(`${sourceURLs[0]}/${path}`, { signal: AbortSignal.timeout(timeoutMilliseconds) });
  const body = await response.json().catch(() => undefined);
  if (!response.ok || !body) throw new Error(body?.error ?? `HTTP status ${response.status}`);
  return body;
}

/**
 * @param {string} severity
 * @param {string} summary
 * @param {string[]} findings
 */
function renderBanner(severity, summary, findings) {
  getElement("banner").className = `banner ${severity}`;
  // A screen reader announces every assignment.
  if (getElement("summary").textContent !== summary) getElement("summary").textContent = summary;
  getElement("findings").replaceChildren(...findings.map((finding) => createElement("span", "", finding)));
  document.title = `${severity === "ok" ? "" : `${findings[0] ?? summary} · `}Zanzibar status`;
}

/** @param {Cluster} cluster */
function renderFigures(cluster) {
  const worstGap = Math.max(cluster.sealedAge, ...(cluster.gaps ?? []).map((gap) => gap.seconds));
  const { rate, p99 } = cluster.recentLatency;
  const gateways = cluster.gateways ?? [];
  const freshCount = gateways.filter((node) => node.severity === "ok").length;
  const figures = [
    ["Leader", cluster.leader ?? "none", ""],
    ["Sealed / final", `${formatCount(cluster.sealedHeight)} / ${formatCount(cluster.finalHeight)}`, cluster.sealedHeight > cluster.finalHeight + 1 ? "critical" : ""],
    ["Worst gap, last minute", formatDuration(worstGap), worstGap > cluster.gapLimit ? "critical" : ""],
    ["Latency p99, last 5 s", rate ? formatDuration(p99) : "no payments", p99 > latencyTarget ? "warning" : ""],
    ["Confirmations", `${formatCount(rate)} /s`, ""],
    ["Fresh gateways", `${freshCount} of ${gateways.length}`, freshCount < gateways.length ? "critical" : ""],
  ];
  getElement("figures").replaceChildren(...figures.map(([label, value, severity]) =>
    createElement("div", severity, createElement("span", "muted", label), createElement("b", "", value))));
}

/** @param {Cluster} cluster */
function renderVoids(cluster) {
  const items = (cluster.voids ?? []).map(({ block, firstIndex, isFinal }) =>
    createElement("li", "", `Block ${formatCount(block)}, from index ${formatCount(firstIndex)}: ${isFinal ? "final" : "provisional, may be withdrawn"}`));
  getElement("voids").replaceChildren(...(items.length ? items : [createElement("li", "muted", "None since the nodes started.")]));
}

/** @param {Cluster} cluster */
function renderCluster(cluster) {
  getElement("identity").textContent = `Chain ${cluster.chainId} · as seen from ${cluster.servedBy}`;
  renderBanner(cluster.severity, cluster.summary, cluster.findings ?? []);
  for (const render of [renderFigures, renderNodes, renderGaps, renderLatency, renderVoids]) render(cluster);
}

async function pollStatus() {
  const main = document.querySelector("main");
  try {
    const cluster = /** @type {Cluster} */ (await fetchJSON("status/cluster", statusTimeoutMilliseconds));
    const nodes = [...(cluster.gateways ?? []), ...(cluster.brokers ?? []), ...(cluster.producers ?? [])];
    const reachableFirst = [...nodes.filter((node) => node.report), ...nodes.filter((node) => !node.report)];
    sourceURLs = [...new Set([sourceURLs[0], ownURL, ...reachableFirst.flatMap((node) => node.url ?? [])])];
    updatedAt = performance.now();
    renderCluster(cluster);
    main?.classList.remove("outdated");
    setTimeout(pollStatus, pollMilliseconds);
  } catch (error) {
    sourceURLs = [...sourceURLs.slice(1), sourceURLs[0]];
    main?.classList.add("outdated");
    const age = formatDuration((performance.now() - updatedAt) / 1000);
    renderBanner("critical", `No status for ${age}; trying the other nodes`, [String(error)]);
    setTimeout(pollStatus, pollMilliseconds / 4);
  }
}

/** @param {Payment} payment */
function describePayment(payment) {
  const formatSlot = (/** @type {Slot} */ slot) => `block ${formatCount(slot.block)}, index ${formatCount(slot.index)}`;
  return [
    createElement("b", "", payment.status),
    payment.slot ? ` at ${formatSlot(payment.slot)}` : "",
    payment.reason ? `: ${payment.reason}` : "",
    ...(payment.voided ?? []).map((slot) => `; voided at ${formatSlot(slot)}`),
    createElement("span", "muted", ` (answered by ${payment.node})`),
  ];
}

/** @param {Event} event */
async function lookUpPayment(event) {
  event.preventDefault();
  const hash = /** @type {HTMLInputElement} */ (getElement("hash")).value.trim();
  const output = getElement("payment");
  const lookupNumber = ++lookupCount;
  output.className = "";
  output.textContent = "Looking up…";
  try {
    const payment = /** @type {Payment} */ (await fetchJSON(`status/cluster/payments/${encodeURIComponent(hash)}`, lookupTimeoutMilliseconds));
    if (lookupNumber === lookupCount) output.replaceChildren(...describePayment(payment));
  } catch (error) {
    if (lookupNumber !== lookupCount) return;
    output.className = "critical";
    output.textContent = `Lookup failed: ${error instanceof Error ? error.message : error}`;
  }
}

getElement("lookup").addEventListener("submit", lookUpPayment);
void pollStatus();
