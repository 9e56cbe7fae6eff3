// A finished run: the console's cards and plots, its handovers, then every promise and every figure.

const PROMISES = [
  ...SAFETY, "honest_refusal", "pause", "no_hiding", "abrupt_loss", "refusal_is_rare", "overhead", "catch_up", "flat_cost", "overload",
];

const card = (id, title, note, ...tables) =>
  html("div", { id, class: "card" },
    html("h2", {}, title, html("span", {}, note)),
    html("div", { class: "scroll" }, tables.map((body) => html("table", { class: "numbers" }, body))));

function spreads(named, digits = 2) {
  const cells = ([name, it]) => [name, fixed(it.count, 0), ...["p50", "p95", "p99", "p999", "max"].map((key) => fixed(it[key], digits))];
  return rows(["", "count", "p50", "p95", "p99", "p99.9", "max"], named.filter(([, it]) => it).map(cells));
}

const pauseFigures = (report) => spreads([
  ["pause: the second around a move", report.pause_ms],
  ["switch: the tenth of a second", report.switch_ms],
  ["control: a second with no move", report.control_ms],
  ["bare path, before the load", report.bare_path?.before_load_ms],
  ["bare path, under load", report.bare_path?.under_load_ms],
]);

const otherFigures = (report) => spreads([
  ["hop, ms", report.hop_ms],
  ["latency, ms", report.latency_ms],
  ["above the floor, ms", report.above_floor_ms],
  ["resume, s", report.resume_s],
  ["catch-up, s", report.catch_up_s],
  ["lab: load late, ms", report.lab.load_lateness_ms],
  ["lab: links late, ms", report.lab.emulator_lateness_ms],
]);

function faultRows(faults) {
  const seconds = (time) => (time == null ? "–" : `${fixed(time)} s`);
  const cells = ({ what, failure, at_s, healed_s, hosts, sessions }) => [
    html("td", { class: "what", "data-tone": failure && "bad" }, what, failure && `: ${failure}`),
    seconds(at_s), seconds(healed_s), fixed(hosts.length, 0), fixed(sessions.length, 0),
  ];
  return rows(["", "at", "healed", "hosts", "sessions hit"], faults.map(cells));
}

const SATURATION = {
  busy_cores: ["cores full", "%"],
  stolen_cores: ["cores stolen by neighbours", "%"],
  datagrams: ["too many datagrams", " a second"],
  pair_full: ["pair full, so bases waited", " Mbit/s"],
  pair_slow: ["pair held up live packets", " ms"],
};
const LONGEST_SATURATED = 100;

const machineFigures = (saturation) => spreads([
  ["cores busy, %", saturation.busy_percent],
  ["cores stolen, %", saturation.stolen_percent],
  ["datagrams a second", saturation.datagrams_per_s],
  ["sent, Mbit/s", saturation.mbit_sent],
  ["network delay, ms", saturation.worst_delay_ms],
  ["pause, saturated, ms", saturation.pause_ms_touched],
  ["pause, otherwise, ms", saturation.pause_ms_untouched],
], 0);

function saturatedCard({ plans, report }) {
  const { list } = report.saturation;
  const cells = ({ cause, machines, seconds, spans_s, worst, sessions }) => {
    const [what, unit] = SATURATION[cause];
    const times = spans_s.map(([from, until]) => `${from} to ${until} s`).join(", ");
    return [
      what, machines.join(" → "), html("td", { title: times }, `${seconds} s`), `${spans_s[0][0]} s`, fixed(worst, 0) + unit,
      html("td", { title: sessions.map((session) => plans[session][0]).join(", ") }, fixed(sessions.length, 0)),
    ];
  };
  const shown = list.slice(0, LONGEST_SATURATED);
  const note = `the longest ${shown.length} of ${fixed(list.length, 0)}; this excuses nothing`;
  return list.length > 0 && card("saturated", "Saturation", note, rows(["", "machine", "for", "first at", "at worst", "sessions"], shown.map(cells)));
}

function totals({ cost_us_per_input, usage, stalls_per_session_hour, handovers }) {
  return [
    ["planned and unplanned handovers", `${handovers.planned} and ${handovers.unplanned}`],
    ["processor time per input", `${fixed(cost_us_per_input)} µs`],
    ["cores that hosts used", fixed(usage.cores, 2)],
    ["stalls per session and hour", fixed(stalls_per_session_hour)],
  ].map((cells) => row("td", cells));
}

function showReport(view) {
  const { report } = view;
  const [status, tone] = report.passed ? ["Passed", "good"] : report.stopped_early ? ["Stopped early", "waiting"] : ["Failed", "bad"];
  showHeading(view, status, tone);
  replace("summary", [
    `${count(report.sessions, "session")} of up to ${report.state_mib} MiB`,
    `${count(report.hosts, "host")}${report.cells > 1 ? ` of ${report.cells} processes` : ""} on ${count(report.machines, "machine")}`,
    `${fixed(report.duration_s, 0)} s`,
    `seed ${report.seed}`,
  ].join(" · "));
  showPromises(view);
  const faults = report.faults.list.toSorted((a, b) => a.at_s - b.at_s);
  replace("overview",
    card("pauses", "The pause in context", "ms of worst latency above the median", pauseFigures(report)),
    faults.length > 0 && card("faults", "Faults", "", faultRows(faults)),
    report.cell_per_machine && card("layout", "One cell for each machine", "",
      rows(["This run does not show"], report.cell_per_machine.does_not_show.map((what) => [what]))),
    report.saturation && card("machines", "The machines", "over every second of each", machineFigures(report.saturation)),
    report.saturation && saturatedCard(view));
  showBreakdown(view);
  const pauses = view.handovers.map((it) => ({ ...it, session: view.plans[it.session][0] })).sort((a, b) => a.at_s - b.at_s);
  showPlots({ ...view, pauses, faults: faults.filter(({ at_s }) => at_s != null) });

  const verdict = (promise, index) => {
    const [word, tone] = standing(view, [promise]);
    const remark = word === "missed" ? ", and not judged in this scenario" : "";
    // Promise 15 is judged as 4, 5 and 6 are.
    const number = promise === "overload" ? 16 : index + 1;
    return row("td", [`${number}. ${words(promise)}`, html("td", { "data-tone": tone }, word, remark)]);
  };
  // A report from before a promise was made says nothing of it.
  const known = PROMISES.filter((promise) => promise !== "overload" || report.overloads);
  replace("tables",
    card("verdicts", "Every promise", "", known.map(verdict)),
    card("figures", "Other figures", "", otherFigures(report), totals(report)));
}
