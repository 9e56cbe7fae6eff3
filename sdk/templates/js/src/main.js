// Ordinary state in ordinary variables. It moves from host to host without any help from this code.
const notes = [];

export function input(client, payload) {
  const note = statite.text(payload).slice(0, 100);
  const reply = `note ${notes.length + 1}: ${note} (the one before: ${notes.at(-1) ?? ""})`;
  notes.push(note);
  console.log(`${Math.floor(statite.clock() / 1000)} s into the session: ${reply}`);
  statite.send(client, reply);
}
