// The four promises that lead the page. Their figures are the clients', unless a card says otherwise.

const SAFETY = ["one_emitter", "one_value", "order", "acknowledged_means_kept", "effects_once", "no_divergence"];
/** These share the card of a lost host, and take it over if only they are broken. */
const REFUSAL_TITLES = { honest_refusal: "A refusal is honest", refusal_is_rare: "Refusals are rare" };

/** A report has the checkers' verdict. While the lab runs there are only the figures so far. */
function standing(view, promises, holdsSoFar) {
  const concerns = ({ promise }) => promises.includes(promise);
  const { report } = view;
  if ((report ?? view).violations.some(concerns)) return ["broken", "bad"];
  if (report?.waived.some(concerns)) return ["missed", "waiting"];
  if (view.checked_sessions === 0) return ["not checked", "none"];
  if (report) {
    const untested = promises.filter((promise) => report.untested.includes(promise));
    if (untested.includes(promises[0])) return ["not tested", "none"];
    return untested.length > 0 ? ["partly tested", "none"] : ["kept", "good"];
  }
  if (holdsSoFar == null) return ["not yet tested", "none"];
  return holdsSoFar ? ["holding", "good"] : ["over the limit", "waiting"];
}

function pausePromise(view) {
  const { limits, checked_sessions } = view;
  const { p95, count: moves } = (view.report ?? view).pause_ms;
  const card = { id: "pause", title: "A move is not felt" };
  if (checked_sessions === 0) {
    const stopped = view.stories.map(({ phases_ms }) => phases_ms.fence && phases_ms.stopping + phases_ms.fence);
    const detail = "By the hosts' own timers, over recent moves.";
    return { ...card, figure: span(greatest(stopped)), unit: "longest fence", detail, standing: standing(view, ["pause"]) };
  }
  const limit = `${limits.pause_p95_ms} ms${limits.lossy ? " above the control" : ""}`;
  return {
    ...card,
    figure: span(p95),
    unit: "pause, p95",
    detail: `${count(moves, "planned move")}. The limit is ${limit}.`,
    standing: standing(view, ["pause"], p95 == null || limits.lossy ? null : p95 <= limits.pause_p95_ms),
  };
}

function oncePromise(view) {
  const served = view.report?.inputs.served ?? view.served;
  const broken = (view.report ?? view).violations.filter(({ promise }) => SAFETY.includes(promise)).length;
  const untested = SAFETY.filter((promise) => view.report?.untested.includes(promise)).map(words);
  const clean = untested.length > 0 ? `No violation. Not tested: ${untested.join(", ")}.` : "None lost, repeated, reordered or changed.";
  const verdict = broken > 0 ? `${count(broken, "violation")}, listed below.` : clean;
  return {
    id: "once",
    title: "Once, and in order",
    figure: view.checked_sessions > 0 ? fixed(served, 0) : "–",
    unit: "inputs checked",
    detail: served > 0 || broken > 0 ? verdict : "Only a scenario's own load is checked.",
    standing: standing(view, SAFETY, served > 0 ? true : null),
  };
}

function lossPromise(view) {
  const { limits, faults, report } = view;
  const slowest = report ? report.resume_s.max : greatest(faults.map((fault) => fault.resumed_after_s));
  const tally = `${count(report?.faults.injected ?? faults.length, "fault")}, ${count((report ?? view).refusals, "refusal")}`;
  const isBroken = (promise) => (report ?? view).violations.some((it) => it.promise === promise);
  const refused = !isBroken("abrupt_loss") && Object.keys(REFUSAL_TITLES).find(isBroken);
  if (refused) {
    const [title, figure] = [REFUSAL_TITLES[refused], fixed((report ?? view).refusals, 0)];
    return { id: "loss", title, figure, unit: "refused", detail: `${tally}. The violations are listed below.`, standing: standing(view, [refused]) };
  }
  return {
    id: "loss",
    title: "A lost host is survived",
    figure: slowest == null ? "–" : `${fixed(slowest, 2)} s`,
    unit: "slowest return",
    detail: `${tally}. The limit is ${limits.resume_s} s.`,
    standing: standing(view, ["abrupt_loss", ...Object.keys(REFUSAL_TITLES)], slowest == null ? null : slowest <= limits.resume_s),
  };
}

function costPromise(view) {
  const { pause_p95_ms, ...ratios } = view.report?.growth ?? {};
  const growth = greatest(Object.values(ratios));
  const card = { id: "cost", title: "Cost stays flat", standing: standing(view, ["flat_cost"]) };
  if (growth != null) {
    const detail = `The worst of five measures. The limit is ${view.limits.growth}×.`;
    return { ...card, figure: `${fixed(growth, 2)}×`, unit: "late over early", detail };
  }
  const mean = view.costs.reduce((sum, { link_mib }) => sum + link_mib, 0) / view.costs.length;
  const figure = view.costs.length > 0 ? `${fixed(mean, 0)} MiB` : "–";
  return { ...card, figure, unit: "sent per move", detail: "Growth is judged after 300 moves each." };
}

function showPromises(view) {
  const card = ({ id, title, figure, unit, detail, standing: [verdict, tone] }) =>
    html("div", { id, class: "card promise", "data-tone": tone },
      html("div", { class: "heading" }, html("h2", {}, title), html("span", { class: "verdict" }, verdict)),
      html("strong", {}, html("span", { class: "figure" }, figure), html("small", {}, unit)),
      html("p", {}, detail));
  replace("promises", [pausePromise, oncePromise, lossPromise, costPromise].map((promise) => card(promise(view))));
  showViolations(view);
}

/** A line for each promise, so that many violations of one hide no other. */
function showViolations(view) {
  const { violations } = view.report ?? view;
  // The console draws twice a second, and would close whatever the reader has opened.
  const drawn = JSON.stringify([violations.length, violations.at(-1)]);
  if (byId("violations").dataset.drawn === drawn) return;
  byId("violations").dataset.drawn = drawn;

  const nameOf = (session) => view.plans?.[session]?.[0] ?? view.sessions[session]?.name;
  const told = ({ session, at_s, what }) => {
    const where = [nameOf(session), at_s != null && `at ${fixed(at_s)} s`].filter(Boolean).join(" ");
    return where ? `${where}: ${what}` : what;
  };
  const group = (promise) => {
    const [first, ...others] = violations.filter((it) => it.promise === promise);
    const line = [html("b", { "data-tone": "bad" }, words(promise)), " · ", told(first)];
    if (others.length === 0) return html("p", {}, line);
    return html("details", {},
      html("summary", {}, line, html("small", {}, ` and ${fixed(others.length, 0)} more`)),
      html("div", { class: "scroll quiet" }, others.map((it) => html("p", {}, told(it)))));
  };
  byId("violations").hidden = violations.length === 0;
  const promises = [...new Set(violations.map(({ promise }) => promise))];
  replace("violations", html("h2", {}, count(violations.length, "violation")), promises.map(group));
}
