// The running lab: asks for a view twice a second, and moves the satellites on in between.

const ASK_EVERY_MS = 500;
/** The browser shares its machine with the hosts, so the sky is drawn no more often than it must be. */
const DRAW_EVERY_MS = 66;
const STAGES = {
  creating_sessions: ["Starting", "waiting"],
  running: ["Live", "good"],
  draining: ["Checking final states", "waiting"],
  finished: ["Finished", "none"],
};

let latest = null;
let chosenSite = "";

const numbered = (sessions) => sessions.map((session, number) => ({ ...session, number }));
const sessionsInScene = ({ sessions, live }) => numbered(sessions).filter(({ site }) => site === live.scene.site);

function showSessions(view) {
  const sessions = sessionsInScene(view);
  const hasJobs = sessions.some(({ jobs }) => jobs);
  const cells = ({ name, cell, number, source, successor, crew, refused, halt, jobs, are_jobs_starved }) => [
    html("td", { class: "wraps" }, html("i", { class: "dot", style: `background: ${sessionInk(number)}` }), name),
    ...(view.cells > 1 ? [String(cell)] : []),
    html("td", { class: "source", title: halt && `Waits for ${halt[1]}`, "data-tone": halt || refused || view.live.down.includes(source) ? "bad" : null },
      halt ? halt[0] : refused ? "refused" : hostName(source)),
    hostName(successor),
    html("td", { class: "quiet wraps" }, crew.length > 0 ? [...new Set(crew)].map(hostName).join(" ") : "–"),
    ...(hasJobs ? [html("td", { class: "wraps", "data-tone": are_jobs_starved ? "bad" : null }, jobs ?? "–")] : []),
  ];
  const columns = ["Session", ...(view.cells > 1 ? ["Cell"] : []), "Runs on", "Next", "Crew", ...(hasJobs ? ["Jobs"] : [])];
  const none = html("tr", {}, html("td", { class: "quiet", colspan: columns.length }, "No session is over this site."));
  replace("sessions", rows(columns, sessions.map(cells)), sessions.length === 0 && none);
}

function showSky(view) {
  const { scene, victim } = view.live;
  if (byId("backdrop").dataset.site !== String(scene.site)) {
    byId("backdrop").dataset.site = scene.site;
    replace("backdrop", scene.kind === "orbits" ? geographyBackdrop(scene, view.sites) : schematicBackdrop(view.sites[scene.site]));
    replace("site", view.sites.map((name, site) => html("option", { value: site, selected: site === scene.site ? "" : null }, name)));
    byId("site").hidden = view.sites.length < 2;
  }
  const pace = view.speedup === 1 ? "In real time" : `${view.speedup} times faster than real`;
  replace("sky-note", `${pace}. A solid line goes to a session's host, and a dashed one to its next.`);
  const label = victim == null ? "Kill a host" : `Kill ${hostName(victim)}`;
  if (byId("kill").textContent !== label) replace("kill", label);
  byId("kill").disabled = victim == null;
  showSessions(view);
}

function drawTraffic() {
  if (!latest || document.hidden) return;
  const { view, at } = latest;
  // The sky stands at zero while the lab is set up.
  const now = view.live.now_s && view.live.now_s + Math.min(2, (performance.now() - at) / 1000);
  replace("traffic", (view.live.scene.kind === "orbits" ? geographyTraffic : schematicTraffic)(view, sessionsInScene(view), now));
}

function show(view) {
  showHeading(view, ...STAGES[view.stage]);
  const up = `${view.hosts - view.live.down.length} of ${count(view.hosts, "host")} up${view.cells > 1 ? `, in ${view.cells} cells` : ""}`;
  replace("summary", [count(view.sessions.length, "session"), up, `${fixed(view.live.now_s, 0)} s`].join(" · "));
  showPromises(view);
  showSky(view);
  showHandovers(view);
  showPlots(view);
}

async function keepAsking() {
  const view = await fetch(`/view${chosenSite}`).then((answer) => answer.json()).catch(() => null);
  setTimeout(keepAsking, ASK_EVERY_MS);
  if (view) {
    latest = { view, at: performance.now() };
    show(view);
  } else if (latest) {
    byId("kill").disabled = true;
    showHeading(latest.view, "Ended: see report.html", "none");
  }
}

document.body.classList.add("live");
byId("site").onchange = ({ target }) => (chosenSite = `?site=${target.value}`);
byId("kill").title = "SIGKILL the host that runs the most sessions, wipe its disk, and restart it 3 s later";
byId("kill").onclick = () => {
  byId("kill").disabled = true;
  // The next view shows what came of it.
  fetch("/kill", { method: "POST", headers: { "Statite-Console": "kill" } }).catch(() => {});
};
setInterval(drawTraffic, DRAW_EVERY_MS);
keepAsking();
