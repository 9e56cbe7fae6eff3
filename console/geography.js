// A sky with orbits, on a map that is centred on one site and true to scale at its latitude.

/** The map shows at least this many degrees of latitude, and more if hosts are in range from further away. */
const LEAST_DEGREES = 17;

const eastOf = (longitude, from) => ((((longitude - from) % 360) + 540) % 360) - 180;
const narrowing = (centre) => Math.max(0.55, Math.cos((centre.latitude * Math.PI) / 180));

let perDegree = MAP.height / LEAST_DEGREES;
const perDegreeEast = (centre) => perDegree * narrowing(centre);

function zoomToFit(satellites, centre) {
  const away = ({ now }) => Math.hypot(now.latitude - centre.latitude, eastOf(now.longitude, centre.longitude) * narrowing(centre));
  const reach = greatest(satellites.filter(({ in_range }) => in_range).map(away)) ?? 0;
  perDegree = MAP.height / Math.max(LEAST_DEGREES, 2.2 * reach);
}

function project({ latitude, longitude }, centre) {
  return {
    x: MAP.width / 2 + eastOf(longitude, centre.longitude) * perDegreeEast(centre),
    y: MAP.height / 2 - (latitude - centre.latitude) * perDegree,
  };
}

function geographyBackdrop({ farms, site, satellites }, names) {
  const centre = farms[site];
  zoomToFit(satellites, centre);
  const transform = (turn) =>
    `translate(${MAP.width / 2} ${MAP.height / 2}) scale(${perDegreeEast(centre)} ${-perDegree}) ` +
    `translate(${turn - centre.longitude} ${-centre.latitude}) scale(${LAND_UNIT})`;
  const coast = { fill: "#1b2c42", stroke: "#314a69", "stroke-width": 0.7, "vector-effect": "non-scaling-stroke" };
  const land = (turn) => svg("path", { class: "land", d: LAND, transform: transform(turn), ...coast });
  const farm = (location, index) => {
    const { x, y } = project(location, centre);
    return svg("circle", { cx: x, cy: y, r: 2.5, fill: colour("waiting"), opacity: 0.8 }, svg("title", {}, names[index]));
  };
  return [[-360, 0, 360].map(land), farms.map(farm)];
}

const isOnMap = ({ x, y }) => x >= 0 && x <= MAP.width && y >= 0 && y <= MAP.height;
const distinct = (items, keyOf) => [...new Map(items.toReversed().map((item) => [keyOf(item), item])).values()];

/**
 * Says where each satellite's label goes, from its centre: above, below or beside it, or null if there is no room.
 * Earlier ones choose first. A label never covers another, nor `fixedLabel`, nor a satellite.
 */
function placeLabels(satellites, fixedLabel) {
  // A little more than the widest font takes, so that nothing has to be measured at every frame.
  const textBox = ({ x, y, text }) => ({ x, y: y - 4, width: 8.6 * text.length, height: 16 });
  const overlap = (a, b) => Math.abs(a.x - b.x) < (a.width + b.width) / 2 && Math.abs(a.y - b.y) < (a.height + b.height) / 2;
  const bodies = satellites.map(({ x, y }) => ({ x, y, width: 27, height: 9 }));
  const taken = [textBox(fixedLabel)];
  return satellites.map(({ x, y, text }) => {
    const aside = 15 + 4.3 * text.length;
    const boxAt = (offset) => textBox({ x: x + offset.x, y: y + offset.y, text });
    const avoids = (boxes) => (offset) => !boxes.some((box) => overlap(box, boxAt(offset)));
    const free = [{ x: 0, y: -9 }, { x: 0, y: 18 }, { x: aside, y: 4 }, { x: -aside, y: 4 }].filter(avoids(taken));
    const offset = free.find(avoids(bodies)) ?? null;
    if (offset) taken.push(boxAt(offset));
    return offset;
  });
}

function geographyTraffic(view, sessions, now) {
  const { scene, now_s, down } = view.live;
  const centre = scene.farms[scene.site];
  const moved = ({ now: from, in_a_second: to }) => ({
    latitude: from.latitude + (to.latitude - from.latitude) * (now - now_s),
    longitude: from.longitude + eastOf(to.longitude, from.longitude) * (now - now_s),
  });
  const places = new Map(scene.satellites.map((it) => [it.host, { ...project(moved(it), centre), inRange: it.in_range }]));
  const everywhere = numbered(view.sessions).filter(({ site }) => site != null);
  const home = ({ site }) => project(scene.farms[site], centre);
  // Not beside the site, where its hosts crowd.
  const name = { x: MAP.width / 2, y: 20, text: `Around ${view.sites[scene.site]}` };

  // The hosts that are drawn in full, in the order in which they get room for a label.
  const ranked = [
    ...down,
    ...sessions.map(({ source }) => source),
    ...sessions.map(({ successor }) => successor),
    ...sessions.flatMap(({ crew }) => crew),
    ...scene.satellites.filter(({ in_range }) => in_range).map(({ host }) => host),
  ];
  const full = [...new Set(ranked)].filter((host) => places.has(host) && isOnMap(places.get(host)));
  const labels = placeLabels(full.map((host) => ({ ...places.get(host), text: satelliteLabel(host, down.includes(host)) })), name);
  const inFull = (host, rank) => {
    const place = places.get(host);
    const ink = hostInk(host, place.inRange, sessions);
    return satellite(place, host, { ink, isDown: down.includes(host), scale: 0.6, label: labels[rank] });
  };
  const dot = ([, { x, y }]) => svg("circle", { class: "satellite", cx: x, cy: y, r: 2, fill: colour("quiet"), opacity: 0.6 });
  const ring = (session) => {
    const { x, y } = home(session);
    return svg("circle", { class: "session", cx: x, cy: y, r: 5, fill: colour("ground"), stroke: sessionInk(session.number), "stroke-width": 2 });
  };
  const elsewhere = everywhere.filter(({ site }) => site !== scene.site).map((session) => ({ ...session, successor: null }));
  const drawSites = (group) => [
    distinct(group, ({ site, source, successor }) => `${site} ${source} ${successor}`).map((session) => tethers(home(session), session, places)),
    distinct(group, ({ site }) => site).map(ring),
  ];
  return [
    svg("g", { opacity: 0.3 }, drawSites(elsewhere)),
    drawSites(sessions),
    [...places].filter(([host, place]) => isOnMap(place) && !full.includes(host)).map(dot),
    full.map(inFull).reverse(),
    svg("text", { class: "name", x: name.x, y: name.y }, name.text),
  ];
}
