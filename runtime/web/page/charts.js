// The charts of a history. Upright lines mark the cluster's events.

import { clock, compact, latency, size } from "./format.js";

const MIN_STEPS_SHOWN = 12;
const HEIGHT = 150;

/** Each series has its label, its colour, and its field of a step. */
const CHARTS = {
  operations: { format: compact, series: [["reads", "good", "reads"], ["writes", "busy", "writes"]] },
  latency: { format: latency, isLogarithmic: true, series: [["mean", "good", "mean"], ["longest", "warn", "longest"]] },
  throughput: {
    format: (bytes) => `${size(bytes)}/s`,
    steps: Array.from({ length: 50 }, (_, power) => 2 ** power),
    series: [["read", "good", "read_bytes"], ["written", "busy", "written_bytes"]],
  },
};
const MARK_COLOURS = { ok: "good", busy: "busy", warning: "warn", stalled: "bad" };

const plots = new Map();
let marks = [];

export function drawCharts({ steps, step_seconds }, events) {
  const first = steps.findIndex((step) => step.io);
  const shown = steps.slice(Math.min(Math.max(first - 1, 0), steps.length - MIN_STEPS_SHOWN));
  marks = events.filter((event) => event.times && event.names.length);
  for (const [name, chart] of Object.entries(CHARTS)) {
    const container = document.getElementById(name);
    if (!plots.has(name)) plots.set(name, new uPlot(options(chart), [], container));
    const lines = chart.series.map(([, , field]) => shown.map((step) => step.io?.[field] ?? null));
    plots.get(name).setSize({ width: container.clientWidth, height: HEIGHT });
    plots.get(name).setData([shown.map((step) => step.time + step_seconds / 2), ...lines]);
  }
}

function drawMarks(plot) {
  const { ctx, bbox } = plot;
  for (const { times, tone } of marks) {
    const left = plot.valToPos(times[0], "x", true);
    ctx.fillStyle = colour(MARK_COLOURS[tone], "70")();
    if (left >= bbox.left && left <= bbox.left + bbox.width) ctx.fillRect(left, bbox.top, devicePixelRatio, bbox.height);
  }
}

const colour = (name, opacity = "") => () => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim() + opacity;

function options({ format, isLogarithmic, steps, series }) {
  const axis = { stroke: colour("quiet"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
  const decade = (value, round) => 10 ** round(Math.log10(value));
  const logarithmic = { distr: 3, range: (_, low, high) => [decade(low ?? 1e-4, Math.floor), decade(high ?? 1e-2, Math.ceil)] };
  const decades = (_, __, low, high) => Array.from({ length: Math.round(Math.log10(high / low)) + 1 }, (_, up) => low * 10 ** up);
  const lone = (values) => [...values.keys()].filter((at) => values[at] != null && values[at - 1] == null && values[at + 1] == null);
  const line = ([label, tone]) => ({
    label,
    stroke: colour(tone),
    fill: isLogarithmic ? undefined : colour(tone, "14"),
    width: 1.5,
    // A step between two gaps has no line.
    points: { show: true, size: 4, filter: (plot, index) => lone(plot.data[index]) },
    // With no cursor over the chart, the legend shows the latest.
    value: (plot, value, index, at) => {
      const shown = at == null ? plot.data[index]?.at(-1) : value;
      return shown == null ? "–" : format(shown);
    },
  });
  return {
    width: 0,
    height: HEIGHT,
    padding: [8, 20, 0, 0],
    cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
    legend: { markers: { width: 0, fill: (plot, index) => index && plot.series[index].stroke() } },
    hooks: { drawAxes: [drawMarks] },
    scales: {
      x: { range: (_, first, last) => [first, Math.max(last, ...marks.map(({ times }) => times[0]))] },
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
