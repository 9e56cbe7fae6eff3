"""An upgrade without `--fail-unfinished` is refused while the handler of an acknowledged input is waiting. That must hold
for an input that a restored session has inherited too."""

from harness import Cluster, apps, case, demand, need, say, wait_for

# A report is filed once an expert has approved it.
MAIN = """let filed = [];
const approvals = new Map();
export const exportData = () => JSON.stringify(filed);
export const importData = (data) => (filed = JSON.parse(statite.text(data)));
export async function input(client, payload) {
  const [verb, name] = statite.text(payload).split(" ");
  if (verb == "list") return statite.send(client, `filed: ${filed}`);
  if (verb == "approve") return approvals.get(name)?.();
  await new Promise((approve) => approvals.set(name, approve));
  filed.push(name);
}
"""


def upgrade_after(change):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(MAIN)
    _, technician = cluster.serve("job", app)
    technician.must_be_served(b"report oil", b"report brake", b"report bolts")
    change(cluster)
    expert = cluster.client("job", 1)
    expert.must_be_served(b"approve oil")
    (app / "src/main.js").write_text(MAIN + "// version 2\n")
    upgrade = cluster.attempt("session", "upgrade", "job", "--app", app)
    say("the upgrade:", upgrade.status, upgrade.text)
    need(upgrade.status == 0 or "has not finished" in upgrade.text, upgrade.text)
    expert.must_be_served(b"approve brake", b"approve bolts", b"list")
    filed = wait_for(expert.outputs, "the list")[0].decode()
    demand(filed == "filed: oil,brake,bolts", f"the upgrade exited with {upgrade.status} and abandoned inputs: {filed}")


def restore(cluster):
    cluster.operate("session", "close", "job", "--save", cluster.directory / "saved")
    say(cluster.operate("session", "restore", "job", "--from", cluster.directory / "saved"))


@case("O1171", seconds=40, online=True)
def after_a_restore():
    upgrade_after(restore)


@case("O1171", seconds=30, online=True)
def control():
    upgrade_after(lambda cluster: None)
