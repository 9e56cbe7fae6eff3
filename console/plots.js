// The plots, which the console and the report share.

const MARGIN = { left: 42, right: 10, top: 8, bottom: 20 };

function linearAxis(low, high, wanted) {
  const rough = (high - low || 1) / wanted;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((multiple) => multiple * power >= rough);
  const first = Math.ceil(low / step);
  const ticks = Array.from({ length: Math.floor(high / step) - first + 1 }, (_, index) => (first + index) * step);
  return { ticks, share: (value) => (value - low) / (high - low || 1) };
}

/** From 1 up, so that a fault's second and a move's milliseconds can be read in one plot. */
function logarithmicAxis(high) {
  const decades = Math.max(Math.log10(high * 1.3), 1.5);
  const powers = Array.from({ length: Math.floor(decades) + 1 }, (_, power) => 10 ** power);
  const ticks = powers.flatMap((power) => (decades < 2.6 ? [power, 3 * power] : [power]));
  const share = (value) => Math.log10(Math.max(value, 1)) / decades;
  return { ticks: ticks.filter((tick) => share(tick) <= 1), share };
}

const tickLabel = (value) => (value < 1e4 ? `${+value.toPrecision(6)}` : `${value / 1000}k`);

/** Each series is `{ ink, points: [[x, y, hint]], dots, line, area }`. A `y` of null breaks its line. */
function plot({ width, height, range, unit, series, logarithmic, limit, faults = [] }) {
  const frame = (...children) => svg("svg", { class: "plot", viewBox: `0 0 ${width} ${height}`, role: "img" }, children);
  const highest = greatest(series.flatMap(({ points }) => points.map(([, y]) => y)));
  if (highest == null) return frame(svg("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "nothing on record"));

  const across = linearAxis(...range, 6);
  const up = logarithmic ? logarithmicAxis(Math.max(highest, limit ?? 0)) : linearAxis(0, highest * 1.25 || 1, 4);
  const [left, right, top, bottom] = [MARGIN.left, width - MARGIN.right, MARGIN.top, height - MARGIN.bottom];
  const x = (value) => left + across.share(value) * (right - left);
  const y = (value) => bottom - up.share(value) * (bottom - top);
  const level = (value, style) => svg("line", { x1: left, x2: right, y1: y(value), y2: y(value), ...style });

  const marks = ({ ink, points, dots, line, area }) => {
    const step = ([a, b], index) => (b == null ? "" : `${points[index - 1]?.[1] == null ? "M" : "L"}${x(a)},${y(b)}`);
    const path = points.map(step).join("");
    const dot = ([a, b, hint]) =>
      svg("circle", { cx: x(a), cy: y(b), r: points.length > 1500 ? 0.9 : points.length > 200 ? 1.6 : 3, fill: ink }, hint && svg("title", {}, hint));
    return [
      area && svg("path", { d: `${path}V${bottom}H${x(points[0][0])}Z`, fill: ink, opacity: 0.16 }),
      line && svg("path", { class: "line", d: path, fill: "none", stroke: ink, "stroke-width": 1.5, "stroke-linejoin": "round" }),
      dots && points.filter(([, b]) => b != null).map(dot),
    ];
  };
  const faultMark = ({ at_s, what }) =>
    svg("rect", { class: "fault", x: x(at_s) - 1, y: top, width: 2, height: bottom - top, fill: colour("bad"), opacity: 0.45 },
      svg("title", {}, what));
  return frame(
    up.ticks.map((tick) => level(tick, { stroke: colour("line") })),
    up.ticks.map((tick) => svg("text", { x: left - 7, y: y(tick) + 4, "text-anchor": "end" }, tickLabel(tick))),
    across.ticks.filter((tick) => Number.isInteger(tick) && x(tick) < right - 8)
      .map((tick) => svg("text", { x: x(tick), y: height - 3, "text-anchor": "middle" }, `${tickLabel(tick)}${unit}`)),
    faults.filter(({ at_s }) => at_s >= range[0] && at_s <= range[1]).map(faultMark),
    series.map(marks),
    limit && level(limit, { stroke: colour("quiet"), "stroke-dasharray": "4 4" }));
}

function timePlots({ seconds, pauses, faults, limits, live, report }) {
  const start = Math.max(0, (seconds[0]?.at_s ?? 0) - 1);
  const end = Math.max(seconds.at(-1)?.at_s ?? 0, pauses.at(-1)?.at_s ?? 0);
  const range = [start, live ? Math.max(end, start + 20) : end];
  const moves = (planned) =>
    pauses.filter((it) => it.planned === planned && it.at_s >= start).map((it) => [it.at_s, it.pause_ms, `${it.session}: ${span(it.pause_ms)}`]);
  const each = (key) => seconds.map((second) => [second.at_s, second[key]]);
  // In a fleet each second has only one machine's share of a link, and the report has their sum.
  const busiest = report?.link.peak_use ?? greatest(seconds.map((second) => second.link_use));
  const card = (id, title, note, options) =>
    html("div", { id, class: "card" },
      html("h2", {}, title, html("span", {}, note)),
      plot({ width: 410, height: 150, range, unit: " s", faults, ...options }),
      html("p", { class: "legend" }, legend(options.series.map(({ name, ink }) => [name, ink]))));
  return [
    card("pause-plot", "Pause", "ms; red bars are faults", {
      logarithmic: true,
      limit: limits.pause_p95_ms,
      series: [
        { name: "planned", ink: colour("good"), points: moves(true), dots: true },
        { name: "near a fault", ink: colour("bad"), points: moves(false), dots: true },
      ],
    }),
    card("latency-plot", "Latency", "ms, from when an input was due", {
      logarithmic: true,
      series: [
        { name: "worst", ink: colour("slate"), points: each("max_ms"), line: true },
        { name: "p99", ink: colour("violet"), points: each("p99_ms"), line: true },
        { name: "median", ink: colour("good"), points: each("p50_ms"), line: true },
      ],
    }),
    card("link-plot", "Link use", `Mbit/s between hosts${busiest ? `; busiest link ${fixed(100 * busiest, 0)}%` : ""}`, {
      series: [
        { name: "bases", ink: colour("blue"), points: each("bulk_mbit"), line: true, area: true },
        { name: "the log", ink: colour("good"), points: each("live_mbit"), line: true, area: true },
      ],
    }),
  ];
}

function costPlots({ costs }) {
  if (costs.length === 0) return html("p", { class: "empty" }, "This needs checked sessions that have moved twice.");
  const range = [Math.floor(costs[0].number) - 0.5, costs.at(-1).number + 1];
  const measures = [
    ["link_mib", "Link MiB per handover"],
    ["cpu_s", "Processor seconds per handover"],
    ["memory_mib", "Memory, MiB"],
    ["disk_mib", "Disk, MiB"],
    ["open_files", "Open files"],
  ];
  return measures.map(([key, title]) => {
    const points = costs.map((cost) => [cost.number, cost[key]]);
    const series = [{ ink: colour("blue"), points, line: true, dots: costs.length < 30 }];
    return html("div", {}, html("h3", {}, title), plot({ width: 260, height: 110, range, unit: "", series }));
  });
}

function showPlots(view) {
  replace("plots", timePlots(view));
  replace("costs", costPlots(view));
}
