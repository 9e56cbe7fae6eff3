"""A module can import any other by a relative path, and is loaded once however that path is written."""

from harness import Cluster, apps, case, demand

MAIN = """import * as first from "./lib/counter.js";
import { load } from "./lib/deep/loader.js";
export async function input(client, payload) {
  const [importer, path] = statite.text(payload).split(" ");
  const loading = importer == "main" ? import(path) : load(path);
  statite.send(client, await loading.then((found) => (found === first ? "same" : "another"), () => "missing"));
}
"""


def load(expected, *imports):
    app = apps.javascript()
    (app / "src/lib/deep").mkdir(parents=True)
    (app / "src/main.js").write_text(MAIN)
    (app / "src/lib/counter.js").write_text("export let count = 0;")
    (app / "src/lib/deep/loader.js").write_text("export const load = (path) => import(path);")
    _, client = Cluster(engines=["winch"]).serve("job", app)
    for each in imports:
        found = client.must_be_answered(each)
        demand(found == expected, f"{each} gave {found}")


@case("O1005", seconds=20, online=True)
def with_dots_within_the_path():
    paths = [b"main ./lib/deep/..", b"main ./lib/.", b"main ./lib/", b"deep ../deep/.."]
    load(b"same", *[path + b"/counter.js" for path in paths])


@case("O1005", seconds=20, online=True)
def control():
    load(b"same", b"main ./lib/counter.js", b"deep ../counter.js", b"deep ../../lib/counter.js", b"deep lib/counter.js")


@case("O1005", seconds=20, online=True)
def control_outside_the_assets():
    load(b"missing", b"main ../lib/counter.js", b"main ../../lib/counter.js", b"deep ../../../lib/counter.js", b"main .")
