// Keeps asking the console for the fleet, and says whether what is on the page is current and whole.

const ASK_EVERY_MS = 1000;
const STALE_AFTER_MS = 15_000;

/** @type {FleetAnswer} */
let answer = { snapshot: null, age_ms: 0, failure: null };
/** When it was asked for. One clock stops while the computer sleeps, and the other can be set back. */
const clocks = () => [performance.now(), Date.now()];
let askedAt = clocks();
const search = /** @type {HTMLInputElement} */ (byId("search"));
const chosenSite = () => new URLSearchParams(location.hash.slice(1)).get("site") ?? "";

function showStanding() {
  const { snapshot, failure } = answer;
  const age = answer.age_ms + Math.max(...clocks().map((now, clock) => now - askedAt[clock]));
  const [isStale, gaps] = [failure != null || age > STALE_AFTER_MS, snapshot?.gaps ?? []];
  const [status, tone, warning] =
    !snapshot ? (failure ? ["No answer", "bad", "Nothing is known of the fleet."] : ["Asking", "none"])
    : isStale ? ["Out of date", "bad", "This is the last answer that came. The fleet may have changed since."]
    : gaps.length > 0 ? ["Incomplete", "bad", "This is not the whole fleet."]
    : snapshot.warnings.length > 0 ? ["Current, with warnings", "waiting"]
    : ["Current", "good"];
  document.title = `Statite: ${status.toLowerCase()}`;
  update("status", status);
  update("summary", snapshot && `As of ${fixed(age / 1000, 0)} s ago`);
  update("warnings", html("strong", {}, warning), [failure, ...gaps].map((why) => why && html("p", {}, why)));
  byId("status").dataset.tone = tone;
  byId("warnings").hidden = !warning;
  byId("fleet").hidden = !snapshot;
  byId("fleet").classList.toggle("stale", isStale);
}

function show() {
  if (answer.snapshot) {
    update("notices", answer.snapshot.warnings.map((line) => html("p", {}, line)));
    byId("notices").hidden = answer.snapshot.warnings.length === 0;
    showTotals(answer.snapshot);
    showSessions(answer.snapshot, chosenSite(), search.value);
    showSites(answer.snapshot, chosenSite());
    showHosts(answer.snapshot);
  }
  showStanding();
}

async function keepAsking() {
  const now = clocks();
  try {
    const response = await fetch("fleet.json", { signal: AbortSignal.timeout(STALE_AFTER_MS) });
    if (!response.ok) throw new Error(`status ${response.status}`);
    [answer, askedAt] = [await response.json(), now];
  } catch (error) {
    answer.failure = `The console does not answer (${error}).`;
  }
  setTimeout(keepAsking, ASK_EVERY_MS);
  show();
}

/** @param {string} site */
function choose(site) {
  location.hash = site === "" || site === chosenSite() ? "all" : String(new URLSearchParams({ site }));
}

byId("land").setAttribute("d", LAND);
byId("land").setAttribute("transform", `scale(${LAND_UNIT} ${-LAND_UNIT})`);
byId("sites").addEventListener("click", ({ target }) => {
  const site = /** @type {Element} */ (target).closest("button")?.dataset.site;
  if (site) choose(site);
});
byId("all-sites").addEventListener("click", () => choose(""));
search.addEventListener("input", show);
addEventListener("hashchange", show);
document.addEventListener("visibilitychange", showStanding);
setInterval(showStanding, ASK_EVERY_MS);
await keepAsking();
