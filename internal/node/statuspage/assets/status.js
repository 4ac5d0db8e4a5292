// Polls the cluster's status and renders it. If the serving node stops answering, the page asks the others.

import { latencyTarget, renderGaps, renderLatency } from "./charts.js";
import { createElement, formatCount, formatDuration, getElement, renderInto } from "./dom.js";
import { registerLookup } from "./lookup.js";
import { renderNodes } from "./nodes.js";

/** @import { Cluster } from "./types" */

const pollMilliseconds = 1000;
const statusTimeoutMilliseconds = 2500;
const ownURL = ".";

/** The base URLs that can serve the status. The first is in use. */
let sourceURLs = [ownURL];
let updatedAt = performance.now();
/** @type {Cluster | undefined} */
let shownCluster;

/**
 * @param {string} path
 * @param {number} timeoutMilliseconds
 * @param {Record<string, string>} [headers]
 * @returns {Promise<unknown>}
 */
async function fetchJSON(path, timeoutMilliseconds, headers) {
  const response = await fetch(`${sourceURLs[0]}/${path}`, { headers, signal: AbortSignal.timeout(timeoutMilliseconds) }).catch(() => {
    throw new Error(`${new URL(sourceURLs[0], location.href).host} does not answer`);
  });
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
  renderInto("summary", summary);
  renderInto("findings", ...findings.map((finding) => createElement("span", "", finding)));
  document.title = `${severity === "ok" ? "" : `${findings[0] ?? summary} · `}Zanzibar status`;
}

/** @param {Cluster} cluster */
function renderFigures(cluster) {
  const worstGap = Math.max(cluster.sealedAge, ...(cluster.gaps ?? []).map((gap) => gap.seconds));
  const { rate, p99 } = cluster.recentLatency;
  const gateways = cluster.gateways ?? [];
  const freshCount = gateways.filter((node) => node.report?.gateway?.isPreconfirming && node.state !== "stalled").length;
  const figures = [
    ["Leader", cluster.leader ?? "none", ""],
    ["Sealed / final", `${formatCount(cluster.sealedHeight)} / ${formatCount(cluster.finalHeight)}`, cluster.sealedHeight > cluster.finalHeight + 1 ? "critical" : ""],
    ["Worst gap, last minute", formatDuration(worstGap), worstGap > cluster.gapLimit ? "critical" : ""],
    ["Latency p99, last 5\u00a0s", rate ? formatDuration(p99) : "no samples", p99 > latencyTarget ? "warning" : ""],
    ["Payments, recent blocks", `${cluster.paymentRate < 10 ? +cluster.paymentRate.toFixed(1) : formatCount(cluster.paymentRate)} /s`, ""],
    ["Fresh gateways", `${freshCount} of ${gateways.length}`, freshCount < gateways.length ? "critical" : ""],
  ];
  renderInto("figures", ...figures.map(([label, value, severity]) =>
    createElement("div", severity, createElement("span", "muted", label), createElement("b", "", value))));
}

/** @param {Cluster} cluster */
function renderVoids(cluster) {
  const items = (cluster.voids ?? []).map(({ block, firstIndex, lastBlock, isFinal }) => {
    const laterBlocks = lastBlock > block ? `, and every block up to ${formatCount(lastBlock)}` : "";
    const grade = isFinal ? "final" : "provisional, may be withdrawn";
    return createElement("li", "", `Block ${formatCount(block)}, from index ${formatCount(firstIndex)}${laterBlocks}: ${grade}`);
  });
  renderInto("voids", ...(items.length ? items : [createElement("li", "muted", "None since the nodes started.")]));
}

/** @param {Cluster} cluster */
function renderCluster(cluster) {
  shownCluster = cluster;
  renderInto("identity", `Chain ${cluster.chainId} · as seen from ${cluster.servedBy}`);
  renderBanner(cluster.severity, cluster.summary, cluster.findings ?? []);
  for (const render of [renderFigures, renderNodes, renderGaps, renderLatency, renderVoids]) render(cluster);
}

async function pollStatus() {
  const main = document.querySelector("main");
  try {
    const cluster = /** @type {Cluster} */ (await fetchJSON("status/cluster", statusTimeoutMilliseconds));
    const nodes = [...(cluster.gateways ?? []), ...(cluster.brokers ?? []), ...(cluster.producers ?? []), ...(cluster.verifiers ?? [])];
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
    renderBanner("critical", `No status for ${age}; trying the other nodes`, [error instanceof Error ? error.message : String(error)]);
    setTimeout(pollStatus, pollMilliseconds / 4);
  }
}

registerLookup(fetchJSON);
addEventListener("resize", () => {
  if (shownCluster) for (const render of [renderGaps, renderLatency]) render(shownCluster);
});
void pollStatus();
