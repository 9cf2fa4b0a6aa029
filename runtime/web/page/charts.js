// Charts of the last ten minutes, from the samples that this tab has taken. For longer histories, use Prometheus.

import { clock, compact, latency, size } from "./format.js";

const KEPT_SECONDS = 600;
const MIN_SECONDS_SHOWN = 60;
/** A line is broken where the page heard nothing for this long. */
const GAP_SECONDS = 10;
const HEIGHT = 150;

const perSecond = (bytes) => `${size(bytes)}/s`;
const CHARTS = {
  operations: { format: compact, series: [["reads", "good"], ["writes", "busy"]] },
  latency: { format: latency, isLogarithmic: true, series: [["median", "good"], ["p99", "busy"], ["p99.9", "warn"]] },
  throughput: {
    format: perSecond,
    steps: Array.from({ length: 50 }, (_, power) => 2 ** power),
    series: [["guests", "good"], ["catch-up", "busy"], ["recovery", "warn"]],
  },
};

const samples = JSON.parse(sessionStorage.getItem("samples") ?? "[]");
const plots = new Map();

export function record({ status, guests: { reads, writes, latency_seconds } }) {
  const time = Date.now() / 1000;
  const catchUp = status.catch_up_bytes_per_second;
  if (time - samples.at(-1)?.time > GAP_SECONDS) samples.push({ time: time - 1 });
  samples.push({
    time,
    operations: [reads.operations_per_second, writes.operations_per_second],
    latency: latency_seconds,
    throughput: [reads.bytes_per_second + writes.bytes_per_second, catchUp, status.copied_bytes_per_second - catchUp],
  });
  while (samples[0].time < time - KEPT_SECONDS) samples.shift();
  sessionStorage.setItem("samples", JSON.stringify(samples));
}

export function drawCharts() {
  for (const [name, chart] of Object.entries(CHARTS)) {
    const container = document.getElementById(name);
    if (!plots.has(name)) plots.set(name, new uPlot(options(chart), [], container));
    const lines = chart.series.map((_, line) => samples.map((sample) => sample[name]?.[line] ?? null));
    plots.get(name).setSize({ width: container.clientWidth, height: HEIGHT });
    plots.get(name).setData([samples.map((sample) => sample.time), ...lines]);
  }
}

const colour = (name, opacity = "") => () => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim() + opacity;

function options({ format, isLogarithmic, steps, series }) {
  const axis = { stroke: colour("quiet"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
  const decade = (value, round) => 10 ** round(Math.log10(value));
  const logarithmic = { distr: 3, range: (_, low, high) => [decade(low ?? 1e-4, Math.floor), decade(high ?? 1e-2, Math.ceil)] };
  const decades = (_, __, low, high) => Array.from({ length: Math.round(Math.log10(high / low)) + 1 }, (_, up) => low * 10 ** up);
  const line = ([label, tone]) => ({
    label,
    stroke: colour(tone),
    fill: isLogarithmic ? undefined : colour(tone, "14"),
    width: 1.5,
    points: { show: false },
    // With no cursor over the chart, the legend shows the latest.
    value: (plot, value, index, at) => {
      const shown = at == null ? plot.data[index]?.at(-1) : value;
      return shown == null ? "–" : format(shown);
    },
  });
  return {
    width: 0,
    height: HEIGHT,
    padding: [8, 4, 0, 0],
    cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
    legend: { markers: { width: 0, fill: (plot, index) => index && plot.series[index].stroke() } },
    scales: {
      x: { range: (_, first, last) => [Math.min(first, last - MIN_SECONDS_SHOWN), last] },
      y: isLogarithmic ? logarithmic : { range: (_, __, high) => [0, Math.max(high * 1.1, 4)] },
    },
    axes: [
      { ...axis, size: 24, space: 80, grid: { show: false }, values: (_, times) => times.map(clock) },
      {
        ...axis,
        size: steps ? 68 : 50,
        ...(steps && { incrs: steps }),
        ...(isLogarithmic && { splits: decades, filter: (_, values) => values }),
        grid: { stroke: colour("line"), width: 1 },
        values: (_, values) => values.map((value) => (value == null ? "" : format(value))),
      },
    ],
    series: [{}, ...series.map(line)],
  };
}
