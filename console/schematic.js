// A written sky has times and no places. Its hosts are drawn on one arc, by how much of their window has gone.

const MAP = { width: 1000, height: 330 };
const SESSION_INKS = ["#4fd8b2", "#62a8ff", "#b99aff", "#f2a3d0", "#a8dc6e", "#6fdcf0"];
const sessionInk = (number) => SESSION_INKS[number % SESSION_INKS.length];

const FARM = { x: MAP.width / 2, y: 292 };
/** Half the width of the part of the arc that is in range. */
const IN_RANGE = 290;
const HOVER_Y = 168;

const onArc = (x) => ({ x, y: 44 + (x - FARM.x) ** 2 / 2600 });

const satelliteLabel = (host, isDown) => `${hostName(host)}${isDown ? " is down" : ""}`;

/** `label` is where its name goes, from its centre. With null it has only a tooltip. */
function satellite({ x, y }, host, { ink, isDown, scale = 1, label = { x: 0, y: -15 } }) {
  const tone = isDown ? colour("bad") : ink;
  return svg("g", { class: isDown ? "satellite down" : "satellite", "data-host": host, transform: `translate(${x} ${y})` },
    svg("g", { transform: `scale(${scale})` },
      svg("path", { d: "M-22-5h13v10h-13zM9-5h13v10h-13zM-15.5-5v10M15.5-5v10M-9 0h18", fill: "#14294a", stroke: tone }),
      svg("rect", { x: -6, y: -7, width: 12, height: 14, rx: 2.5, fill: tone })),
    svg(label ? "text" : "title", { ...label, style: `fill: ${tone}` }, satelliteLabel(host, isDown)));
}

function turbine(x, y, size, turn) {
  const blades = [0, 120, 240].map((angle) => svg("path", { d: "M0 0l2-5L0-18l-1-12z", transform: `rotate(${angle + turn})` }));
  return svg("g", { transform: `translate(${x} ${y}) scale(${size})`, fill: "#c9d7ea" },
    svg("path", { d: "M-1.3 0l.7-34h1.2l.7 34z" }),
    svg("g", { transform: "translate(0 -34)" }, blades));
}

function schematicBackdrop(name) {
  const [rise, set] = [onArc(FARM.x - IN_RANGE), onArc(FARM.x + IN_RANGE)];
  const arc = (from, to) =>
    Array.from({ length: 41 }, (_, step) => onArc(from + ((to - from) * step) / 40)).map(({ x, y }) => `${x},${y}`).join(" ");
  const star = (_, index) =>
    svg("circle", { cx: (index ** 3 * 79) % 997, cy: (index ** 2 * 31) % 241, r: 0.5 + (index % 3) * 0.25, fill: "#fff", opacity: 0.25 });
  return [
    Array.from({ length: 80 }, star),
    svg("polygon", { points: `${arc(rise.x, set.x)} ${FARM.x},${FARM.y}`, fill: colour("blue"), opacity: 0.07 }),
    svg("polyline", { points: arc(0, MAP.width), fill: "none", stroke: colour("slate"), "stroke-dasharray": "2 6" }),
    svg("path", { d: `M0 ${MAP.height}Q${FARM.x} ${2 * FARM.y - MAP.height - 4} ${MAP.width} ${MAP.height}z`, fill: "#143355", stroke: "#27507c" }),
    svg("text", { x: rise.x + 18, y: rise.y + 66 }, "rises"),
    svg("text", { x: set.x - 18, y: set.y + 66 }, "sets"),
    svg("text", { class: "name", x: FARM.x, y: FARM.y + 26 }, name),
  ];
}

/** Each host's place at `now`, by whichever of its passes is nearest. */
function placesOnArc(passes, now, speedup) {
  const paceOutOfRange = 2.4 * speedup;
  const offset = ({ rise_s, set_s }) => {
    if (now < rise_s) return -IN_RANGE - (rise_s - now) * paceOutOfRange;
    if (now > set_s) return IN_RANGE + (now - set_s) * paceOutOfRange;
    // A window that was open when the schedule began is told as opening then.
    const length = rise_s > 0 ? set_s - rise_s : Math.max(set_s, 160 / speedup);
    return IN_RANGE * (1 - (2 * (set_s - now)) / length);
  };
  const offsets = passes.map((pass) => [pass.host, offset(pass)]).sort(([, a], [, b]) => Math.abs(b) - Math.abs(a));
  return new Map(offsets.map(([host, x]) => [host, { ...onArc(FARM.x + x), inRange: Math.abs(x) <= IN_RANGE }]));
}

/** The lines that tie a session to the host that runs it, and to the one that will. */
function tethers(from, { source, successor, number }, places) {
  const line = (to, style) => to && svg("line", { x1: from.x, y1: from.y, x2: to.x, y2: to.y, stroke: sessionInk(number), ...style });
  return [
    line(places.get(successor), { "stroke-dasharray": "3 5", opacity: 0.45 }),
    line(places.get(source), { class: "beam", "stroke-width": 2, opacity: 0.9 }),
  ];
}

function hostInk(host, inRange, sessions) {
  if (sessions.some(({ source }) => source === host)) return colour("text");
  return inRange || sessions.some(({ crew }) => crew.includes(host)) ? colour("quiet") : colour("slate");
}

function schematicTraffic(view, sessions, now) {
  const places = placesOnArc(view.live.scene.passes, now, view.speedup);
  const isNamed = sessions.length <= 4;
  const pitch = isNamed ? 104 : Math.min(22, 300 / sessions.length);
  const hover = (index) => ({ x: FARM.x + (index - (sessions.length - 1) / 2) * pitch, y: HOVER_Y });
  const marker = ({ name, number, refused }, index) => {
    const [{ x, y }, ink] = [hover(index), refused ? colour("bad") : sessionInk(number)];
    if (!isNamed) return svg("circle", { class: "session", cx: x, cy: y, r: Math.min(6, pitch / 2), fill: ink });
    return svg("g", { class: "session" },
      svg("rect", { x: x - 48, y, width: 96, height: 24, rx: 12, fill: colour("ground"), stroke: ink, "stroke-width": 1.5 }),
      svg("text", { x, y: y + 16, style: `fill: ${ink}` }, name.length > 13 ? `…${name.slice(-12)}` : name));
  };
  const anchor = (_, index) =>
    svg("line", { x1: hover(index).x, y1: HOVER_Y + (isNamed ? 24 : 0), x2: FARM.x, y2: FARM.y, stroke: colour("slate"), opacity: 0.7 });
  return [
    sessions.map(anchor),
    sessions.map((session, index) => tethers(hover(index), session, places)),
    [[-130, 0.75], [-76, 1], [76, 1], [130, 0.75]].map(([x, size]) => turbine(FARM.x + x, FARM.y + 5, size, now * 70 + x * 3)),
    svg("circle", { cx: FARM.x, cy: FARM.y, r: 4, fill: colour("text") }),
    sessions.map(marker),
    [...places].map(([host, place]) =>
      satellite(place, host, { ink: hostInk(host, place.inRange, sessions), isDown: view.live.down.includes(host) })),
  ];
}
