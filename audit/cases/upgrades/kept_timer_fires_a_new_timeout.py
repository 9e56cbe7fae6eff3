"""A JavaScript timeout throws, which suspends the session. The documented cure is to upgrade it and then resume it. The old
version's timeouts are then to be ignored, and the new version's must not fire before they are due."""

from harness import Cluster, apps, case, demand, say, wait_for

# A technician's lock on the rotor lapses after an hour. The first version has a typo in its reminder.
MAIN = """let rotor = "free";
const lapseLater = () => setTimeout(() => (rotor = "free"), 3600e3);
export const exportData = () => rotor;
export function importData(data) {
  rotor = statite.text(data);
  if (rotor == "locked") lapseLater();
}
export function input(client, payload) {
  if (statite.text(payload) == "lock") {
    rotor = "locked";
    setTimeout(() => console.LOG("the rotor is locked"), 500);
    lapseLater();
  }
  statite.send(client, `${rotor} after ${Math.round(statite.clock() / 1000)} s`);
}
"""


def upgrade(has_typo):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(MAIN.replace("LOG", "lgo" if has_typo else "info"))
    session, client = cluster.serve("job", app)
    client.must_be_answered(b"lock")
    if has_typo:
        wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    (app / "src/main.js").write_text(MAIN.replace("LOG", "log"))
    say(cluster.operate("session", "upgrade", session, "--app", app))
    if has_typo:
        say(cluster.operate("session", "resume", session))
    rotor = client.must_be_answered(b"?").decode()
    demand(rotor.startswith("locked"), f"a timeout of an hour has fired: the rotor is {rotor}")


@case("O1170", seconds=30, online=True)
def after_a_timeout_has_thrown():
    upgrade(has_typo=True)


@case("O1170", seconds=30, online=True)
def control():
    upgrade(has_typo=False)
