// Writes land.js. In an empty directory: npm install world-atlas topojson-client topojson-simplify,
// then run this file from there and keep what it prints.

import { createRequire } from "node:module";

const require = createRequire(`${process.cwd()}/`);
const { presimplify, simplify } = require("topojson-simplify");
const UNIT = 0.05;
/** In square degrees. */
const LEAST_DETAIL = 0.025;

const world = simplify(presimplify(require("world-atlas/land-50m.json")), LEAST_DETAIL);
const polygons = require("topojson-client").feature(world, world.objects.land).features[0].geometry.coordinates;

/** Steps are relative, so a coast that crosses the date line carries on instead of jumping back. */
function outline(ring) {
  const points = ring.map((point) => point.map((degrees) => Math.round(degrees / UNIT)));
  const wrapped = (east) => east - Math.round((east * UNIT) / 360) * (360 / UNIT);
  const steps = points.slice(1).map(([x, y], index) => `${wrapped(x - points[index][0])} ${y - points[index][1]}`);
  return `M${points[0].join(" ")}l${steps.join(" ")}z`.replaceAll(" -", "-");
}

console.log("// Made by tools/land.mjs from Natural Earth's 1:50m land, which is in the public domain.\n");
console.log(`const LAND_UNIT = ${UNIT};`);
console.log(`const LAND = "${polygons.flat().filter((ring) => ring.length > 4).map(outline).join("")}";`);
