// A row for each handover: where its time went, and why it went to that host. These are the hosts' own words.

const PREPARATION = [
  ["seeding", "fetching a base", colour("blue")],
  ["catch_up", "catching up", colour("violet")],
  ["standing_by", "hot and waiting", colour("slate")],
];
const FENCE = [
  ["stopping", "source stops", colour("waiting")],
  ["fence", "fence in flight", colour("good")],
];

const totalOf = (phases, story) => phases.reduce((sum, [key]) => sum + (story.phases_ms[key] ?? 0), 0);

/** Preparation takes seconds and the fence milliseconds, so each has a bar and a scale of its own. */
function phaseBars(phases, stories, otherwise) {
  const longest = greatest(stories.map((story) => totalOf(phases, story)));
  return (story) => {
    const known = phases.filter(([key]) => story.phases_ms[key] != null);
    if (known.length === 0) return html("span", { class: "quiet" }, otherwise(story));
    const segment = ([key, name, ink]) => {
      const ms = story.phases_ms[key];
      return html("i", { title: `${name}: ${span(ms)}`, style: `width: ${(96 * ms) / longest}%; background: ${ink}` });
    };
    const bar = html("div", { class: "bar" }, known.map(segment));
    return html("div", { class: "timed" }, html("small", {}, span(totalOf(phases, story))), bar);
  };
}

function reason({ cause, to, from, candidates, passed_over, delta_syncs }) {
  const facts = ({ hop_ms, stay_ms, member, avoided, pinned }) =>
    [hop_ms == null ? "no path" : `${span(hop_ms)} away`, `stays ${span(stay_ms)}`,
      member && "in the crew", avoided && "being avoided", pinned && "asked for"].filter(Boolean).join(", ");
  const chosen = candidates.find(({ host }) => host === to);
  const others = candidates.filter((candidate) => candidate !== chosen);
  const rivals = others.slice(0, 2).map((other) => `${hostName(other.host)}: ${facts(other)}`);
  if (others.length > 2) rivals.push(`${others.length - 2} more`);
  return [
    cause !== "the plan said so" || !chosen ? `Because ${cause}.` : "",
    from == null ? `${hostName(to)} won the election.` : "",
    chosen ? `Chose ${hostName(to)}: ${facts(chosen)}.` : "",
    chosen && others.length === 0 ? "No other was in range." : "",
    rivals.length > 0 ? `Not ${rivals.join("; nor ")}.` : "",
    ...passed_over.slice(-3).map(({ host, why }) => `Passed over ${hostName(host)}: ${why}.`),
    delta_syncs > 0 ? `It took ${count(delta_syncs, "delta sync")}.` : "",
  ].join(" ");
}

const showPhases = () => replace("phases", legend([...PREPARATION, ...FENCE].map(([, name, ink]) => [name, ink])));

/** The two bars of a row, each to the scale of the longest among `stories`. */
function storyBars(stories) {
  const prepared = phaseBars(PREPARATION, stories, () => "had a copy already");
  const fenced = phaseBars(FENCE, stories, ({ from }) => (from == null ? "none: an election" : "not reported"));
  return (story) => [prepared(story), fenced(story)];
}

function showHandovers({ stories }) {
  showPhases();
  if (stories.length === 0) return replace("handovers", html("p", { class: "empty" }, "No session has moved yet."));
  const bars = storyBars(stories);
  const move = ({ from, to }) =>
    html("td", { class: "move", "data-tone": from == null ? "bad" : null }, `${from == null ? "lost" : hostName(from)} → ${hostName(to)}`);
  const cells = (story) => [
    html("td", { class: "quiet number" }, `${fixed(story.at_s)} s`),
    story.session,
    move(story),
    ...bars(story),
    html("td", { class: "number pause" }, span(story.pause_ms)),
    html("td", { class: "why" }, reason(story)),
  ];
  const headings = ["At", "Session", "Move", "Preparing, while it serves", "Fence", "Pause felt", "Why this host"];
  replace("handovers", html("table", {}, rows(headings, stories.map(cells))));
}
