"""A JavaScript app awaits jobs, whose workers keep state and fail by themselves."""

import subprocess

from harness import Cluster, apps, case, demand

MAIN = """export async function input(client, payload) {
  const { status, body } = await statite.job("words", payload, { continues: statite.text(payload) != "first" });
  statite.send(client, `${status}: ${statite.text(body)}`);
}"""
WORKER = """let words = [];
export async function run(args, { hasLostState }) {
  const word = statite.text(args);
  if (word == "throw") throw new Error("no such word");
  if (word == "wait") await new Promise(() => {});
  if (hasLostState) words = ["lost"];
  words.push(word);
  return words.join(" ");
}"""


@case("jobs", seconds=40, online=True)
def across_a_move() -> None:
    app = apps.javascript()
    with (app / "statite.toml").open("a") as manifest:
        manifest.write("[workers.words]\n")
    (app / "src/workers").mkdir()
    (app / "src/workers/words.js").write_text(WORKER)
    (app / "src/main.js").write_text(MAIN)
    subprocess.run(["sh", "sdk/js/build.sh", "notes"], cwd=app, check=True)
    cluster = Cluster()
    session, client = cluster.serve("words", app)
    for word, expected in [
        (b"first", b"done: first"), (b"moved", b"done: first moved"),
        (b"throw", b"failed: the app aborted: Error: no such word"), (b"again", b"done: lost again"),
        (b"wait", b"failed: the app aborted: the job waits"),
    ]:
        if word == b"moved":
            cluster.operate("session", "move", session)
        answer = client.answer_to(30, word) or b""
        demand(answer.startswith(expected), f"the answer to {word!r} was {answer!r}: {client}")
