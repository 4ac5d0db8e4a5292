// The tiles of the gateways, producers, brokers and verifiers.

import { createElement, formatCount, formatDuration, renderInto } from "./dom.js";

/** @import { Cluster, ClusterNode } from "./types" */

/**
 * @param {ClusterNode} node
 * @param {HTMLElement[]} details
 */
function createTile(node, details) {
  const link = createElement("a", "", node.name);
  if (node.url?.startsWith("http://")) link.setAttribute("href", node.url);
  const tile = createElement("article", `tile ${node.severity}`, createElement("h3", "", link, createElement("span", "state", node.state)));
  // The paragraph exists without evidence too, so that the details keep their elements when evidence appears.
  tile.append(createElement("p", "", createElement("b", "", node.evidence ?? "")), ...details);
  tile.dataset.node = node.name;
  tile.dataset.state = node.state;
  if (node.report) {
    const { version, minProtocolVersion, maxProtocolVersion } = node.report;
    tile.append(createDetail(`${version} · protocols ${minProtocolVersion}–${maxProtocolVersion}`));
  }
  return tile;
}

/** @param {...(Node | string)} parts */
function createDetail(...parts) {
  return createElement("p", "muted", ...parts);
}

/**
 * @param {Cluster} cluster
 * @param {ClusterNode} node
 */
function describeGateway(cluster, node) {
  const view = node.report?.gateway;
  if (!view) return [];
  const bars = (view.brokerProgressAges ?? []).map((age, index) => {
    const fill = createElement("i", "");
    fill.style.width = `${Math.min(age / cluster.progressBound, 1) * 100}%`;
    const bar = createElement("span", age > cluster.progressBound ? "critical" : "ok", fill);
    bar.title = `broker-${index}: ${formatDuration(age)}`;
    return bar;
  });
  const users = (cluster.producers ?? []).filter((producer) => producer.report?.producer?.logGateways?.some(({ name }) => name === node.name));
  const details = [createDetail(`Final ${formatCount(view.finalHeight)} from ${view.source || "nobody"}`)];
  if (!node.evidence) {
    details.push(createDetail(`Leader proof ${formatDuration(view.leaderProgressAge)} old`));
    if (users.length) details.push(createDetail(`Relays for producer ${users.map(({ name }) => name.split("-")[1]).join(", ")}`));
  }
  return [...details, createElement("div", "bars", ...bars)];
}

/** @param {ClusterNode} node */
function describeProducer(node) {
  const producer = node.report?.producer;
  if (!producer) return [];
  const breakers = (producer.logGateways ?? []).map(({ name, isClosed, progressAge }) =>
    createElement("span", `breaker ${isClosed ? "ok" : "critical"}`, `${name} ${isClosed ? "closed" : "OPEN"}, ${formatDuration(progressAge)}`));
  const verdicts = Object.entries(producer.verdictCounts).filter(([, count]) => count > 0).map(([reason, count]) => `${reason} ${formatCount(count)}`);
  const details = [
    createDetail("Log breakers: ", ...(breakers.length ? breakers.flatMap((breaker) => [breaker, " "]) : ["no gateway in use"])),
    createDetail(`Gate verdicts: ${verdicts.join(", ") || "none yet"}`),
    createDetail(`Epoch ${formatCount(producer.epoch)} · disk ${formatDuration(producer.diskLatency)} · archive lag ${producer.archiveLag}`),
  ];
  if (producer.unresolvedBatchCount) details.push(createDetail(`${producer.unresolvedBatchCount} abandoned batches are unresolved`));
  return details;
}

/** @param {ClusterNode} node */
function describeBroker(node) {
  const broker = node.report?.broker;
  if (!broker) return [];
  return [
    createDetail(`Block ${formatCount(broker.tipHeight)} · disk ${formatDuration(broker.diskLatency)}`),
    createDetail(`Heartbeat ${formatDuration(broker.progressAge)} old`),
  ];
}

/** @param {Cluster} cluster */
function renderRotation(cluster) {
  const { producerCount } = cluster;
  const openTurn = Math.floor((cluster.sealedHeight + 1) / cluster.turnLength);
  const turns = Array.from({ length: producerCount }, (_, index) => {
    const turn = openTurn + ((index - (openTurn % producerCount) + producerCount) % producerCount);
    const firstBlock = turn * cluster.turnLength;
    const lastBlock = firstBlock + cluster.turnLength - 1;
    const blocks = cluster.turnLength > 1 ? `blocks ${formatCount(firstBlock)}–${formatCount(lastBlock)}` : `block ${formatCount(firstBlock)}`;
    const isTakenOver = turn === openTurn && cluster.leader && cluster.leader !== `producer-${index}`;
    const label = ["Current turn", "Next turn"][turn - openTurn] ?? "Later turn";
    return createElement("div", turn === openTurn ? "current" : "", `${label}, producer-${index}: ${blocks}${isTakenOver ? `, led by ${cluster.leader}` : ""}`);
  });
  renderInto("rotation", ...(cluster.hasChain ? turns : []));
  renderInto("rotation-note", `fixed rotation, turns of ${cluster.turnLength}`);
}

/** @param {Cluster} cluster */
export function renderNodes(cluster) {
  renderInto("gateways", ...(cluster.gateways ?? []).map((node) => createTile(node, describeGateway(cluster, node))));
  renderInto("producers", ...(cluster.producers ?? []).map((node) => createTile(node, describeProducer(node))));
  renderInto("brokers", ...(cluster.brokers ?? []).map((node) => createTile(node, describeBroker(node))));
  renderInto("verifiers", ...(cluster.verifiers ?? []).map((node) => createTile(node, [])));
  document.getElementById("verifier-section")?.toggleAttribute("hidden", !cluster.verifiers);
  renderInto("broker-note", `a preconfirmation needs ${cluster.brokerQuorum}`);
  renderRotation(cluster);
}
