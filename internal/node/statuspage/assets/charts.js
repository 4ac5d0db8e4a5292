// The two charts of the last minute.

import { createShape, formatDuration, getElement, renderInto } from "./dom.js";

/** @import { Cluster } from "./types" */

/** The plot area of the chart being drawn, in CSS pixels. */
const plot = { left: 52, right: 0, top: 8, bottom: 140 };
const chartHeight = 160;
export const historySeconds = 60;
export const latencyTarget = 0.1;

/**
 * Makes one unit of a chart one CSS pixel, so that its labels have the same size on every screen.
 *
 * @param {string} id
 */
function fitPlot(id) {
  const chart = getElement(id);
  const width = Math.round(chart.getBoundingClientRect().width);
  chart.setAttribute("viewBox", `0 0 ${width} ${chartHeight}`);
  plot.right = width - 4;
}

/** @param {number} age */
function getX(age) {
  return plot.right - ((plot.right - plot.left) * age) / historySeconds;
}

/** @param {number} fraction of the plot's height */
function getY(fraction) {
  return plot.bottom - (plot.bottom - plot.top) * Math.min(Math.max(fraction, 0), 1);
}

/**
 * @param {number} y
 * @param {string} label
 * @param {string} className
 */
function createLevel(y, label, className) {
  return [
    createShape("line", { x1: plot.left, x2: plot.right, y1: y, y2: y, class: className }),
    createShape("text", { x: plot.left - 6, y: y + 4, "text-anchor": "end", class: className === "limit" ? className : "" }, label),
  ];
}

function createTimeAxis() {
  return [60, 45, 30, 15, 0].map((age) =>
    createShape("text", { x: getX(age), y: plot.bottom + 16, "text-anchor": age ? "middle" : "end" }, age ? `−${age} s` : "now"));
}

/** @param {Cluster} cluster */
export function renderGaps(cluster) {
  fitPlot("gaps");
  const maximum = 1.8 * cluster.interval;
  const gaps = [...(cluster.gaps ?? [])];
  if (cluster.sealedAge > cluster.gapLimit) gaps.push({ height: cluster.sealedHeight + 1, age: 0, seconds: cluster.sealedAge });
  const bars = gaps.map((gap) => {
    const x = getX(Math.min(gap.age + gap.seconds, historySeconds));
    const y = getY(gap.seconds / maximum);
    const severity = gap.seconds > cluster.gapLimit ? "critical" : gap.seconds > 1.2 * cluster.interval ? "warning" : "ok";
    return createShape("rect", { x, y, width: Math.max((getX(gap.age) - x) * 0.8, 0.5), height: plot.bottom - y, class: severity },
      createShape("title", {}, `Block ${gap.height}: ${formatDuration(gap.seconds)}`));
  });
  renderInto("gaps",
    ...[0, 0.5, 1].flatMap((share) => createLevel(getY((share * cluster.interval) / maximum), `${+(share * cluster.interval).toFixed(3)} s`, "grid")),
    ...bars,
    ...createLevel(getY(cluster.gapLimit / maximum), `${+cluster.gapLimit.toFixed(3)} s`, "limit"),
    ...createTimeAxis(),
  );
}

/** @param {Cluster} cluster */
export function renderLatency(cluster) {
  fitPlot("latency");
  // The axis is logarithmic, from 0.3 ms to 3 s.
  const getLatencyY = (/** @type {number} */ seconds) => getY(Math.log10(seconds / 0.0003) / 4);
  const seconds = cluster.latencies ?? [];
  const lines = /** @type {const} */ (["p50", "p99"]).map((quantile) => {
    const steps = seconds.map((second, age) =>
      second.rate ? `${seconds[age - 1]?.rate ? "L" : "M"}${getX(age)},${getLatencyY(second[quantile])}h0` : "");
    return createShape("path", { d: steps.join(""), class: quantile });
  });
  renderInto("latency",
    ...createLevel(plot.bottom, "", "grid"),
    ...Object.entries({ "1 ms": 0.001, "10 ms": 0.01, "1 s": 1 }).flatMap(([label, level]) => createLevel(getLatencyY(level), label, "grid")),
    ...createLevel(getLatencyY(latencyTarget), formatDuration(latencyTarget), "limit"),
    ...lines,
    ...createTimeAxis(),
  );
}
