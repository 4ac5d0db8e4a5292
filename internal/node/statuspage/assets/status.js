// Polls the cluster's status and renders it. If the serving node stops answering, the page asks the others.

import { historySeconds, latencyTarget, renderGaps, renderLatency } from "./charts.js";
import { createElement, formatCount, formatDuration, getElement, renderInto } from "./dom.js";
import { registerLookup } from "./lookup.js";
import { renderNodes } from "./nodes.js";

/** @import { Cluster } from "./types" */

const pollMilliseconds = 500;
/** A poll, the 700 ms for which the serving node waits for a hung node, and a round trip. */
const outdatedMilliseconds = 1500;
const statusTimeoutMilliseconds = 2500;
const ownURL = ".";

/** The base URLs that can serve the status. The first is in use. */
let sourceURLs = [ownURL];
/** A node to open instead, if the others refuse this page because of its origin. */
let alternativeURL = "";
/** @type {number | undefined} */
let outdatedTimer;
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
  if (!response.ok || !body) throw new Error(body?.error ?? `HTTP status ${response.status}`, { cause: response.status });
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
  const isGapKnown = cluster.gaps !== undefined || worstGap > cluster.gapLimit;
  const knownSeconds = Math.round(cluster.observedSeconds);
  const gapSpan = cluster.hasChain && knownSeconds < historySeconds ? `only the last ${knownSeconds}\u00a0s are known` : "last minute";
  const chainFigures = [
    ["Leader", cluster.leader ?? "none", ""],
    ["Sealed / final", `${formatCount(cluster.sealedHeight)} / ${formatCount(cluster.finalHeight)}`, cluster.sealedHeight > cluster.finalHeight + 1 ? "critical" : ""],
    [`Worst gap, ${gapSpan}`, isGapKnown ? formatDuration(worstGap) : "unknown", worstGap > cluster.gapLimit ? "critical" : ""],
    ["Latency p99, last 5\u00a0s", rate ? formatDuration(p99) : "no samples", p99 > latencyTarget ? "warning" : ""],
    ["Payments, recent blocks", `${cluster.paymentRate < 10 ? +cluster.paymentRate.toFixed(1) : formatCount(cluster.paymentRate)} /s`, ""],
  ];
  const figures = [
    ...chainFigures.map((figure) => (cluster.hasChain ? figure : [figure[0], "unknown", "muted"])),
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
  const absence = cluster.hasChain ? "None since the nodes started." : "Unknown: no producer or gateway reports.";
  renderInto("voids", ...(items.length ? items : [createElement("li", "muted", absence)]));
}

/** @param {Cluster} cluster */
function renderCluster(cluster) {
  shownCluster = cluster;
  renderInto("identity", `Chain ${cluster.chainId} · as seen from ${cluster.servedBy}`);
  renderBanner(cluster.severity, cluster.summary, cluster.findings ?? []);
  for (const render of [renderFigures, renderNodes, renderGaps, renderLatency, renderVoids]) render(cluster);
}

/** @param {string[]} findings */
function renderOutdated(findings) {
  document.querySelector("main")?.classList.add("outdated");
  const age = formatDuration((performance.now() - updatedAt) / 1000);
  renderBanner("critical", `No status for ${age}${sourceURLs.length > 1 ? "; trying the other nodes" : ""}`, findings);
}

/**
 * Lists the nodes to ask next. They answer only a page whose origin is a node's, and a browser cannot tell that
 * refusal from a node that is down.
 *
 * @param {Cluster} cluster
 */
function updateSources(cluster) {
  const nodes = [cluster.gateways, cluster.brokers, cluster.producers, cluster.verifiers].flatMap((list) => list ?? []);
  const reachableFirst = [...nodes.filter((node) => node.report), ...nodes.filter((node) => !node.report)];
  const nodeURLs = reachableFirst.flatMap((node) => node.url ?? []);
  const isOriginListed = [location.origin, location.origin.replace("//localhost:", "//127.0.0.1:")]
    .some((origin) => nodeURLs.includes(origin));
  sourceURLs = isOriginListed ? [...new Set([sourceURLs[0], ownURL, ...nodeURLs])] : [ownURL];
  alternativeURL = isOriginListed ? "" : reachableFirst.find((node) => node.name !== cluster.servedBy)?.url ?? "";
}

async function pollStatus() {
  try {
    const cluster = /** @type {Cluster} */ (await fetchJSON("status/cluster", statusTimeoutMilliseconds));
    updateSources(cluster);
    updatedAt = performance.now();
    renderCluster(cluster);
    document.querySelector("main")?.classList.remove("outdated");
    clearTimeout(outdatedTimer);
    outdatedTimer = setTimeout(() => renderOutdated([]), outdatedMilliseconds);
    setTimeout(pollStatus, pollMilliseconds);
  } catch (error) {
    sourceURLs = [...sourceURLs.slice(1), sourceURLs[0]];
    clearTimeout(outdatedTimer);
    const reason = error instanceof Error ? error.message : String(error);
    renderOutdated([alternativeURL ? `${reason}; open ${alternativeURL} instead` : reason]);
    setTimeout(pollStatus, pollMilliseconds / 2);
  }
}

registerLookup(fetchJSON);
addEventListener("resize", () => {
  if (shownCluster) for (const render of [renderGaps, renderLatency]) render(shownCluster);
});
void pollStatus();
