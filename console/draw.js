// Making elements and printing numbers. Text always goes in as text, never as markup.

const byId = (id) => document.getElementById(id);
const colour = (name) => `var(--${name})`;
const present = (children) => children.flat(Infinity).filter((child) => child != null && child !== false);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null) element.setAttribute(name, value);
  }
  for (const child of present(children)) element.append(child);
  return element;
}

const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const replace = (id, ...children) => byId(id).replaceChildren(...present(children));

const row = (tag, cells) => html("tr", {}, cells.map((cell) => (cell?.tagName === "TD" ? cell : html(tag, {}, cell))));
const rows = (headings, body) => [row("th", headings), ...body.map((cells) => row("td", cells))];
const legend = (entries) => entries.map(([name, ink]) => html("span", {}, html("i", { style: `background: ${ink}` }), name));

const FORMATS = [0, 1, 2].map((digits) => new Intl.NumberFormat("en", { minimumFractionDigits: digits, maximumFractionDigits: digits }));
const fixed = (value, digits = 1) => (value == null ? "–" : FORMATS[digits].format(value));
const count = (value, noun) => `${fixed(value, 0)} ${noun}${value === 1 ? "" : "s"}`;
const span = (ms) => (ms == null ? "–" : ms < 1000 ? `${fixed(ms)} ms` : `${fixed(ms / 1000)} s`);
const hostName = (host) => (host == null ? "–" : `h${host}`);
const greatest = (values) => values.reduce((most, value) => (value != null && !(most >= value) ? value : most), undefined);
const words = (name) => name.replaceAll("_", " ");

function showHeading(view, status, tone) {
  document.title = `Statite: ${view.name}`;
  replace("name", view.name);
  replace("description", view.description);
  if (byId("status").textContent !== status) replace("status", status);
  byId("status").dataset.tone = tone;
}
