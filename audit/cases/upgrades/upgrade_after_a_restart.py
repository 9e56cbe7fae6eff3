"""An upgrade must not be refused for a rival that there never was, because the source is still replaying earlier ones."""

from harness import Cluster, apps, case, demand

MAIN = """export const input = () => {};
export const exportData = () => "";
export function importData() { for (const end = 3e6, at = { i: 0 }; at.i < end; at.i++); }
"""


def upgrade(restarts):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    manifest = app / "statite.toml"
    manifest.write_text(manifest.read_text() + 'start_time = "1m"\n')

    def version(number):
        (app / "src/main.js").write_text(f"{MAIN}// version {number}\n")
        return app

    session, _ = cluster.serve("job", version(0))
    for number in range(1, 4):
        cluster.operate("session", "upgrade", session, "--app", version(number))
    if restarts:
        cluster.restart(*cluster.hosts)
    result = cluster.attempt("session", "upgrade", session, "--app", version(4))
    demand(result.status == 0, result.text)


@case("O78", seconds=70, online=True)
def while_the_source_replays():
    upgrade(restarts=True)


@case("O78", seconds=60, online=True)
def control():
    upgrade(restarts=False)
