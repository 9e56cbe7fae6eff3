// A finished run's handovers: by site, by cell, and one by one. The worst come first everywhere.

const ROWS_AT_ONCE = 100;
const KINDS = {
  planned: ({ planned, excused }) => planned && !excused,
  "near a fault": ({ planned }) => !planned,
  "excused by overload": ({ planned, excused }) => planned && excused,
};

/** What the reader has narrowed the list to. A `group` is `{ key, value, label }`. */
const chosen = { kind: "planned", group: null, rows: ROWS_AT_ONCE };

/** By nearest rank, as in `report.json`. */
function spreadOf(handovers, key) {
  const values = handovers.map((it) => it[key]).filter((value) => value != null).sort((a, b) => a - b);
  const at = (quantile) => values[Math.ceil(values.length * quantile) - 1];
  return { count: values.length, p50: at(0.5), p95: at(0.95), max: at(1) };
}

function groupOf(view, key, value, label, sessions) {
  const own = view.handovers.filter((it) => it[key] === value);
  const planned = own.filter(KINDS.planned);
  const others = view.handovers.length > 0 ? own.length - planned.length : null;
  return { key, value, label, sessions, others, pause: spreadOf(planned, "pause_ms"), switch: spreadOf(planned, "switch_ms") };
}

/** `report.json` has each site's pause even where `handovers.csv` is gone. */
const bySite = (view) =>
  view.sites.map((name, site) => ({
    ...groupOf(view, "site", name, name, view.plans.filter(([, home]) => home === site).length),
    pause: view.report.pause_ms_by_site_name[name] ?? { count: 0 },
  }));

const byCell = (view) =>
  (view.report.sessions_by_cell ?? []).map((sessions, cell) => groupOf(view, "cell", cell, `cell ${cell}`, sessions));

function groupCard(view, id, title, groups) {
  const worst = greatest(groups.map(({ pause }) => pause.p95));
  const line = (group) => {
    const { key, value, label, sessions, pause, others } = group;
    const name = html("button", { class: "link", title: "List only its handovers" }, label);
    const tone = pause.p95 > view.limits.pause_p95_ms ? "waiting" : "good";
    const bar = html("div", { class: "bar" }, pause.p95 != null && html("i", { style: `width: ${(96 * pause.p95) / worst}%; background: ${colour(tone)}` }));
    const p95 = html("div", { class: "timed" }, html("span", { class: "p95" }, fixed(pause.p95)), bar);
    const element = row("td", [name, fixed(sessions, 0), fixed(pause.count, 0), fixed(pause.p50), p95, fixed(pause.max), fixed(group.switch.p95), fixed(others, 0)]);
    element.dataset.group = `${key} ${value}`;
    name.onclick = () => choose(view, { group: chosen.group === group ? null : group });
    return element;
  };
  const ranked = groups.filter(({ sessions }) => sessions > 0).sort((a, b) => (b.pause.p95 ?? -1) - (a.pause.p95 ?? -1));
  const headings = ["", "sessions", "planned", "p50", "p95", "max", "switch p95", "others"];
  return ranked.length > 1 && card(id, title, `${ranked.length}, worst first; pause in ms`, [row("th", headings), ranked.map(line)]);
}

function choose(view, change) {
  Object.assign(chosen, { rows: ROWS_AT_ONCE }, change);
  const { key, value, label } = chosen.group ?? {};
  for (const element of document.querySelectorAll("[data-group]")) {
    element.setAttribute("aria-selected", element.dataset.group === `${key} ${value}`);
  }
  const own = view.handovers.filter((it) => !key || it[key] === value);
  const option = ([kind, holds]) => {
    const number = own.filter(holds).length;
    const isChosen = kind === chosen.kind;
    return (number > 0 || isChosen) && html("option", { value: kind, selected: isChosen ? "" : null }, `${kind}: ${fixed(number, 0)}`);
  };
  replace("kind", Object.entries(KINDS).map(option));
  replace("handovers-note", key ? `of ${label}, worst first` : "worst first");
  listHandovers(view, own.filter(KINDS[chosen.kind]));
  if (!change.rows) byId("handovers").scrollTop = 0;
}

function listHandovers(view, handovers) {
  if (handovers.length === 0) return replace("handovers", html("p", { class: "empty" }, "None is on record."));
  const shown = handovers.slice(0, chosen.rows);
  const bars = storyBars(shown.flatMap(({ story }) => story ?? []));
  const cells = ({ pause_ms, switch_ms, at_s, session, cell, from, to, story }) => [
    html("td", { class: "number pause" }, span(pause_ms)),
    html("td", { class: "number" }, span(switch_ms)),
    html("td", { class: "quiet number" }, `${fixed(at_s)} s`),
    html("td", { class: "session" }, view.plans[session][0]),
    ...(view.cells > 1 ? [fixed(cell, 0)] : []),
    html("td", { class: "move" }, `${hostName(from)} → ${hostName(to)}`),
    ...(story ? bars(story) : ["", ""]),
    html("td", { class: "why" }, story && reason(story)),
  ];
  const headings = ["Pause", "Switch", "At", "Session", ...(view.cells > 1 ? ["Cell"] : []), "Move", "Preparing, while it serves", "Fence", "Why this host"];
  const more = html("button", { class: "link" }, `Show more: ${fixed(handovers.length - shown.length, 0)} are left`);
  more.onclick = () => choose(view, { rows: 2 * chosen.rows });
  replace("handovers", html("table", {}, rows(headings, shown.map(cells))), shown.length < handovers.length && more);
}

function showBreakdown(view) {
  replace("breakdown", groupCard(view, "by-site", "By site", bySite(view)), view.handovers.length > 0 && groupCard(view, "by-cell", "By cell", byCell(view)));
  byId("breakdown").hidden = !byId("breakdown").hasChildNodes();
  byId("kind").onchange = ({ target }) => choose(view, { kind: target.value });
  showPhases();
  choose(view, { kind: Object.keys(KINDS).find((kind) => view.handovers.some(KINDS[kind])) ?? "planned" });
}
