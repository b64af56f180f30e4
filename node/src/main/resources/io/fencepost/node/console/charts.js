// The charts. Their history is this tab's own: it holds only numbers, and outlasts a reload.

import uPlot from "./uplot/uPlot.esm.js";
import { byId, el, show } from "./dom.js";
import { NONE, clock, compact, count, duration, rate } from "./words.js";

const LONGEST_SECONDS = 30 * 60;
const SHORTEST_SECONDS = 60;

/** No line is drawn across a time in which nothing was heard. */
const GAP_SECONDS = 8;
const HEIGHT = 120;

const CHARTS = [
  {
    title: "Requests a second",
    format: rate,
    tick: compact,
    least: 10,
    series: [
      ["updates", "--first", ({ traffic }) => traffic.updates_per_second],
      ["reads", "--second", ({ traffic }) => traffic.reads_per_second],
      ["turned away", "--warning", ({ traffic }) => traffic.turned_away_per_second],
    ],
  },
  {
    title: "Wait at the leader",
    format: duration,
    tick: (ms) => (ms === 0 ? "0" : duration(ms)),
    least: 4,
    series: [
      ["to save, p99", "--first", ({ traffic }) => traffic.save_wait?.p99_ms],
      ["for the lock, p99", "--second", ({ traffic }) => traffic.lock_wait?.p99_ms],
      ["to save, median", "--muted", ({ traffic }) => traffic.save_wait?.p50_ms],
    ],
  },
  {
    title: "On the way to the databases",
    format: count,
    tick: compact,
    least: 10,
    series: [
      ["pending updates", "--first", (status) => total(status, "pending")],
      ["parked entities", "--warning", (status) => total(status, "parked")],
    ],
  },
];

/** A part of the sum would look like a backlog that has drained. */
const total = ({ databases, complete }, field) => (complete ? databases.reduce((sum, it) => sum + it[field], 0) : null);

/** A canvas knows nothing of variables or themes, so an element works the colour out for it. */
function colour(name, opacity = 1) {
  const probe = byId("charts");
  probe.style.outlineColor = `var(${name})`;
  return getComputedStyle(probe).outlineColor.replace(")", `, ${opacity})`);
}

/** Each point is its time in seconds, and then a list of values for each chart. */
let points = [];
let views;

export function record(status, atMs) {
  const storageKey = `points of ${status.cluster_id}`;
  if (!views) {
    points = JSON.parse(sessionStorage.getItem(storageKey)) ?? [];
    views = CHARTS.map(create);
  }
  const at = atMs / 1000;
  points = points.filter(([time]) => time > at - LONGEST_SECONDS && time < at);
  if (at - points.at(-1)?.[0] > GAP_SECONDS) points.push([at - 1]);
  points.push([at, ...CHARTS.map((chart) => chart.series.map(([, , read]) => read(status) ?? null))]);
  sessionStorage.setItem(storageKey, JSON.stringify(points));
}

/** Also after a change of theme. */
export function drawCharts() {
  views?.forEach((view, number) => {
    const lines = view.chart.series.map((_, line) => points.map((point) => point[number + 1]?.[line] ?? null));
    // An amber line along the axis would be a warning of nothing.
    lines.forEach((values, line) => (view.plot.series[line + 1].show = line === 0 || values.some(Boolean)));
    view.plot.setData([points.map(([time]) => time), ...lines]);
    const highest = Math.max(0, ...lines[0]);
    view.frame.ariaLabel = `Since ${clock(points[0][0] * 1000)}, the highest figure for ${view.chart.series[0][0]} was ${view.chart.format(highest)}.`;
    showLegend(view);
  });
}

/** The latest values, or those under the pointer. */
function showLegend({ chart, plot, legend, when }) {
  const at = plot.cursor.idx ?? plot.data[0].length - 1;
  show(when, plot.cursor.idx == null ? "" : `at ${clock(plot.data[0][at] * 1000)}`);
  show(
    legend,
    chart.series.map(([name, tone], line) => {
      const value = plot.data[line + 1][at];
      return el(`div.line${tone}`, el("dt", name), el("dd", value == null ? NONE : chart.format(value)));
    }),
  );
}

/** An empty chart has no times, and would otherwise begin in 1970. */
const lastOf = (from, until) => [Math.min(from ?? until, until - SHORTEST_SECONDS), until];

function create(chart) {
  const view = { chart, when: el("p.aside"), legend: el("dl"), frame: el("div.plot", { role: "img" }) };
  byId("charts").append(
    el("section.card", el("div.heading", el("h2", chart.title), view.when), view.legend, view.frame),
  );
  const axis = { stroke: () => colour("--muted"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
  const options = {
    width: view.frame.clientWidth,
    height: HEIGHT,
    padding: [8, 24, 0, 0],
    legend: { show: false },
    cursor: { y: false, points: { show: false }, drag: { x: false }, sync: { key: "all" } },
    hooks: { setCursor: [() => view.plot && showLegend(view)] },
    scales: {
      x: { range: (_, from, until) => lastOf(from, until ?? Date.now() / 1000) },
      y: { range: (_, low, high) => [0, Math.max(chart.least, (high ?? 0) * 1.1)] },
    },
    axes: [
      {
        ...axis,
        size: 22,
        space: 90,
        grid: { show: false },
        values: (_, times) => times.map((time) => clock(time * 1000)),
      },
      {
        ...axis,
        size: 52,
        space: 20,
        grid: { stroke: () => colour("--rule"), width: 1 },
        values: (_, ticks) => ticks.map(chart.tick),
      },
    ],
    series: [
      {},
      ...chart.series.map(([, tone], line) => ({
        stroke: () => colour(tone),
        fill: line === 0 ? () => colour(tone, 0.1) : undefined,
        width: line === 0 ? 2 : 1.5,
        dash: line === 1 ? [5, 3] : undefined,
        points: { show: false },
      })),
    ],
  };
  view.plot = new uPlot(options, [[], ...chart.series.map(() => [])], view.frame);
  new ResizeObserver(() => view.plot.setSize({ width: view.frame.clientWidth, height: HEIGHT })).observe(view.frame);
  return view;
}
