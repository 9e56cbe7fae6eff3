// Draws the totals, the sessions, the sites and the satellites. The server has judged and sorted them.

/** In a longer list, advice is only in a tooltip, so that more sessions fit. */
const ADVISED = 5;
const DEAD = ["silent", "faulty", "outdated"];
/** The states in which hosts are listed by name. @type {[string, Tone, string][]} */
const HOST_STATES = [
  ["silent", "bad", "not answering"],
  ["faulty", "bad", "answering with errors"],
  ["outdated", "bad", "too old for the cluster"],
  ["disk-failing", "bad", "with a failing disk"],
  ["draining", "waiting", "draining"],
];

/** @template T @param {T[]} items @param {(item: T) => unknown} isOne */
const countOf = (items, isOne) => items.filter(isOne).length;

/** Such as "3 silent", or nothing for none. @param {number} number @param {string} what */
const some = (number, what) => number > 0 && `${fixed(number, 0)} ${what}`;

/** @param {(string | false)[]} parts */
const joined = (...parts) => parts.filter(Boolean).join(" · ");

/** The names of the processes that run each build, with the most common build first. @param {FleetSnapshot} snapshot */
function byBuild({ hosts, sites }) {
  const named = [...hosts.map((it) => ({ ...it, name: hostName(it.host) })), ...sites.flatMap((site) => site.stations.map((it) => ({ ...it, name: it.station })))];
  /** @type {Map<string, string[]>} */
  const groups = new Map();
  for (const { build, protocol, name } of named.filter((it) => it.build != null)) {
    const key = `${build} (protocol ${protocol})`;
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key)?.push(name);
  }
  return [...groups].sort(([, one], [, other]) => other.length - one.length);
}

/** @param {string} id @param {string} title @param {Tone} tone @param {string} figure @param {string} unit @param {string} details */
const total = (id, title, tone, figure, unit, details) =>
  html("article", { id, class: "card promise", "data-tone": tone },
    html("h2", {}, title), html("strong", {}, figure, " ", html("small", {}, unit)), html("p", {}, details));

/** @param {FleetSnapshot} snapshot */
export function showTotals(snapshot) {
  const [{ sessions, sites, hosts, protocol }, builds] = [snapshot, byBuild(snapshot)];
  const stations = sites.flatMap((site) => site.stations);
  /** @param {{ state: string }[]} items @param {string[]} states */
  const inState = (items, ...states) => countOf(items, ({ state }) => states.includes(state));
  const [troubled, unseen] = [countOf(sessions, ({ tone }) => tone !== "good"), countOf(sites, (site) => !site.is_whole)];
  const [up, dead, unknown] = [inState(stations, "up"), inState(hosts, ...DEAD), inState(hosts, "away")];
  const [bare, behind] = [countOf(sites, (site) => site.stations.length === 0), countOf(sessions, (it) => it.protocol != null && it.protocol < protocol)];
  update("promises",
    total("total-sessions", "Sessions", unseen > 0 ? "bad" : (sessions[0]?.tone ?? "none"), fixed(troubled, 0),
      `of ${fixed(sessions.length, 0)} ${unseen > 0 ? "seen " : ""}need${troubled === 1 ? "s" : ""} attention`,
      joined(some(inState(sessions, "serving"), "serving"), unseen > 0 && `${count(unseen, "site")} may have more`)),
    total("total-version", "Protocol", builds.length > 1 || behind > 0 ? "waiting" : "none", String(protocol), `on ${count(builds.length, "build")}`,
      joined(...builds.map(([build, names]) => `${fixed(names.length, 0)} on ${build}`), behind > 0 && `${count(behind, "session")} yet to follow`)),
    total("total-stations", "Stations", up < stations.length || bare > 0 ? "waiting" : "good", fixed(up, 0), `of ${fixed(stations.length, 0)} up`,
      joined(count(sites.length, "site"), some(bare, "with no station"))),
    // Some are always dead, so that alone asks for no attention.
    total("total-hosts", "Satellites", "none", fixed(dead, 0), `of ${fixed(hosts.length, 0)} dead`,
      joined(some(hosts.length - dead - unknown, "up"), some(inState(hosts, "draining"), "draining"), some(unknown, "out of reach"))));
}

/** @param {FleetSnapshot} snapshot @param {string} site @param {string} search */
export function showSessions({ sessions, sites, hosts }, site, search) {
  const dead = new Set(hosts.filter(({ state }) => DEAD.includes(state)).map(({ host }) => host));
  /** @param {number} host */
  const member = (host) => [" ", html("span", { "data-tone": dead.has(host) ? "bad" : "none" }, hostName(host))];
  const wanted = search.trim().toLowerCase();
  /** @param {FleetSession} it */
  const matches = (it) => [it.name, it.site].some((text) => text.toLowerCase().includes(wanted)) || it.id.startsWith(wanted) || it.app?.startsWith(wanted) || [it.state, ...it.crew.map(hostName)].includes(wanted);
  const shown = sessions.filter((it) => (site === "" || it.site === site) && matches(it));
  /** @param {FleetSession} it */
  const cells = (it) => [
    html("td", {}, it.name, html("div", { class: "quiet" }, it.id)),
    it.site,
    html("td", { class: "state", "data-tone": it.tone }, it.state),
    html("td", {}, html("span", { class: "source" }, hostName(it.source)), it.crew.filter((host) => host !== it.source).map(member)),
    html("td", { class: "app", title: it.app }, it.app?.slice(0, 8) ?? "–"),
    it.state_bytes == null ? "–" : `${fixed(it.state_bytes / 2 ** 20)} MiB`,
    html("td", { class: "problem", title: it.advice }, it.problem, shown.length <= ADVISED && it.advice && html("div", { class: "quiet" }, `To go on: ${it.advice}`)),
  ];
  const columns = ["Session", "Site", "State", "Source and crew", "App's version", "Memory", "What is wrong"];
  const mayLack = sites.some((it) => !it.is_whole && (site === "" || it.name === site));
  update("sessions", rows(columns, shown.map(cells)));
  update("sessions-note", `${fixed(shown.length, 0)}${site && ` at ${site}`}${mayLack ? ", and perhaps more" : ""}. Those that need attention come first`);
  byId("all-sites").hidden = site === "";
}

/** @param {FleetSnapshot} snapshot @param {string} chosen */
export function showSites({ sites, sessions }, chosen) {
  /** @param {FleetSite} site */
  const tile = ({ name, tone, is_whole, stations }) => {
    const own = sessions.filter((it) => it.site === name);
    const troubled = countOf(own, (it) => it.tone !== "good");
    const problems = [
      !is_whole && "not all of it is seen",
      some(troubled, troubled === 1 ? "needs attention" : "need attention"),
      stations.length === 0 && "no station",
      ...stations.map((it) => it.state !== "up" && `station ${it.station.split("/").at(-1)} is ${it.state}`),
    ];
    return html("button", { "data-site": name, "data-tone": tone, "aria-pressed": name === chosen },
      html("b", {}, name),
      html("span", { class: "quiet" }, count(own.length, "session")),
      problems.map((problem) => problem && html("span", {}, problem)));
  };
  update("sites", sites.map(tile));
}

/** One path for any number of dots. @param {{ place: Place | null }[]} items @param {string} ink @param {number} width */
function dots(items, ink, width) {
  const d = items.map(({ place }) => place && `M${place.longitude.toFixed(1)} ${(-place.latitude).toFixed(1)}h0`).join("");
  return svg("path", { d, stroke: colour(ink), "stroke-width": width });
}

/** @param {FleetSnapshot} snapshot */
export function showHosts(snapshot) {
  const { hosts, sites } = snapshot;
  const lists = HOST_STATES.flatMap(([state, tone, what]) => {
    const names = hosts.filter((it) => it.state === state).map(({ host }) => hostName(host));
    return names.length > 0 ? [html("h3", { "data-tone": tone }, some(names.length, what)), html("p", { class: state }, names.join(" "))] : [];
  });
  const builds = byBuild(snapshot).slice(1).map(([build, names]) => [html("h3", {}, some(names.length, `on ${build}`)), html("p", { class: "build" }, names.join(" "))]);
  const up = hosts.filter(({ state }) => state === "up").map(({ host }) => hostName(host));
  update("hosts", lists.length > 0 ? lists : html("p", {}, "None is dead or draining."), builds,
    up.length > 0 && [html("h3", {}, some(up.length, "up")), html("p", { class: "up" }, up.join(" "))]);
  const hasMap = hosts.some(({ place }) => place);
  byId("map").toggleAttribute("hidden", !hasMap);
  const inks = [["Site", "text"], ["Up", "slate"], ["Runs a session", "good"], ["Dead", "bad"]];
  update("map-legend", hasMap && legend(inks.map(([name, ink]) => [name, colour(ink)])));
  update("traffic",
    dots(hosts.filter(({ state }) => state !== "away"), "slate", 1),
    dots(hosts.filter((it) => it.is_source), "good", 1.5),
    dots(sites, "text", 1.1),
    dots(hosts.filter(({ state }) => DEAD.includes(state)), "bad", 1.8));
}
