// A sky with orbits, on a map that is centred on one site and true to scale at its latitude.

/** The map shows at least this many degrees of latitude, and more if hosts are in range from further away. */
const LEAST_DEGREES = 26;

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
  const mark = ([host, place]) => {
    const isDown = down.includes(host);
    const isBusy = everywhere.some(({ source }) => source === host) || sessions.some(({ crew }) => crew.includes(host));
    if (isDown || isBusy || place.inRange) return satellite(place, host, { ink: hostInk(host, place.inRange, everywhere), isDown, scale: 0.6 });
    return svg("circle", { class: "satellite", cx: place.x, cy: place.y, r: 2, fill: colour("quiet"), opacity: 0.6 });
  };
  const ring = (session) => {
    const { x, y } = home(session);
    return svg("circle", { class: "session", cx: x, cy: y, r: 5, fill: colour("ground"), stroke: sessionInk(session.number), "stroke-width": 2 });
  };
  return [
    everywhere.map((session) => tethers(home(session), session, places)),
    everywhere.map(ring),
    [...places].map(mark),
    svg("text", { class: "name", x: MAP.width / 2, y: MAP.height / 2 + 22 }, view.sites[scene.site]),
  ];
}
