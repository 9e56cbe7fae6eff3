"""What a JavaScript handler has stored and told its client of must be in the data that an upgrade exports."""

import time

from harness import Cluster, apps, case, demand, say, wait_for

# Notes wait for the next "commit", as for a lock or a batch. That one also does some work.
MAIN = """let notes = [];
const waiting = [];
export const exportData = () => JSON.stringify(notes);
export const importData = (data) => (notes = JSON.parse(statite.text(data)));
async function nextCommit() {
  await new Promise((resolve) => waiting.push(resolve));
}
export async function input(client, payload) {
  const text = statite.text(payload);
  if (text == "list") {
    for (let i = 0; i < notes.length; i += 5000) statite.send(client, `list ${notes.slice(i, i + 5000).join(" ")}`);
    return statite.send(client, "end");
  }
  if (text == "commit") {
    for (let i = 0; i < WORK; i++);
    return waiting.splice(0).forEach((resolve) => resolve());
  }
  await nextCommit();
  notes.push(text);
  statite.send(client, `stored ${text}`);
}
"""


def upgrade_under_load(main, upgrades=5):
    cluster, built = Cluster(engines=["winch"]), apps.javascript()

    def version(number):
        (built / "src/main.js").write_text(f"{main}// version {number}\n")
        return built

    session, client = cluster.serve("job", version(0))
    count = 0
    for number in range(1, upgrades + 1):
        command = ["session", "upgrade", session, "--app", version(number), "--fail-unfinished"]
        upgrade = cluster.operate_in_background(*command)
        while upgrade.poll() is None:
            if client.offered - client.acknowledged < 40:
                count += 1
                client.send(b"n%d" % count, b"commit")
            else:
                time.sleep(0.001)
        demand(upgrade.returncode == 0, "the upgrade failed")
    client.must_be_served(b"commit")
    wait_for(lambda: client.output_count + len(client.failed) >= count, "every note's answer")
    client.must_be_served(b"list")
    wait_for(lambda: client.last_output == b"end", "the list")
    told = {each.split()[1] for each in client.outputs() if each.startswith(b"stored")}
    lost = sorted(told - {note for each in client.outputs() if each.startswith(b"list") for note in each.split()})
    say(len(told), "notes were stored, and these inputs failed:", sorted(client.failed))
    demand(not lost, f"{lost} were acknowledged and answered with `stored`, and are gone after {upgrades} upgrades")


@case("O56", seconds=70, online=True)
def while_an_input_wakes_another():
    upgrade_under_load(MAIN.replace("WORK", "200000"))


@case("O56", seconds=70, online=True)
def control():
    """A timer wakes them, so no turn is split."""
    wake = "waiting.splice(0).forEach((resolve) => resolve())"
    upgrade_under_load(MAIN.replace("WORK", "200000").replace(f"return {wake}", f"return void setTimeout(() => {wake})"))
