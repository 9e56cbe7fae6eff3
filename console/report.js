// A finished run: the console's cards and plots, then every promise and every figure.

const PROMISES = [
  ...SAFETY, "honest_refusal", "pause", "no_hiding", "abrupt_loss", "refusal_is_rare", "overhead", "catch_up", "flat_cost", "overload",
];

function spreads(report) {
  const bySite = Object.entries(report.pause_ms_by_site_name).map(([site, spread]) => [`pause at ${site}`, spread]);
  const named = [
    ["pause, ms", report.pause_ms],
    ["switch, ms", report.switch_ms],
    ["control, ms", report.control_ms],
    ["bare path before the load, ms", report.bare_path?.before_load_ms],
    ["bare path under load, ms", report.bare_path?.under_load_ms],
    ["hop, ms", report.hop_ms],
    ["latency, ms", report.latency_ms],
    ["above the floor, ms", report.above_floor_ms],
    ["resume, s", report.resume_s],
    ["catch-up, s", report.catch_up_s],
    ["lab: load late, ms", report.lab.load_lateness_ms],
    ["lab: links late, ms", report.lab.emulator_lateness_ms],
    ...(bySite.length > 1 ? bySite : []),
  ];
  const cells = ([name, it]) => [name, fixed(it.count, 0), ...["p50", "p95", "p99", "p999", "max"].map((key) => fixed(it[key], 2))];
  return rows(["", "count", "p50", "p95", "p99", "p99.9", "max"], named.filter(([, it]) => it).map(cells));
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
  showHandovers(view);
  if (view.stories.length < view.pauses.length) replace("handovers-note", "the longest pauses; handovers.csv has all");
  showPlots(view);

  const verdict = (promise, index) => {
    const [word, tone] = standing(view, [promise]);
    const remark = word === "missed" ? ", and not judged in this scenario" : "";
    return row("td", [`${index + 1}. ${words(promise)}`, html("td", { "data-tone": tone }, word, remark)]);
  };
  const card = (title, ...tables) =>
    html("div", { class: "card scroll" }, html("h2", {}, title), tables.map((body) => html("table", { class: "numbers" }, body)));
  replace("tables", card("Every promise", PROMISES.map(verdict)), card("Figures", spreads(report), totals(report)));
}
