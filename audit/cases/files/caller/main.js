// See named_services.py.
let lastBody = new Uint8Array();

export async function input(_, payload) {
  const [method, service, path, ...note] = statite.text(payload).split(" ");
  if (note.length === 0) return;
  const body = { GET: {}, PUT: { body: lastBody, transfer: true } }[method] ?? { json: { part: 7 } };
  const timeout = path.includes("hurry") ? 1000 : undefined;
  let response;
  try {
    response = await statite.request(service, path, { method, headers: { "X-Note": note.join(" ") }, timeout, ...body });
  } catch {
    return statite.broadcast(`${path} declined`);
  }
  if (response.overdue) {
    statite.broadcast(`${path} overdue`);
    if (path.includes("drop")) response.giveUp();
    response = await response.answer;
    if (response.givenUp) return;
  }
  lastBody = response.body;
  const start = lastBody.length < 1000 ? response.text() : "";
  const seen = response.headers["x-seen"] ?? "";
  statite.broadcast(`${path} ${response.status} ${lastBody.length} ${Number(response.cut)}|${seen}|${start}`);
}
