"""A symbolic link among an app's assets must not let it read a file outside its project. This one leads to cluster.key."""

import os

from harness import Cluster, apps, case, demand, need, wait

APP = f"""(module {apps.IMPORTS} {apps.ASSET_IMPORT} (memory 1) (data (i32.const 0) "page.txt")
 (func (export "statite_input") (param $client i32) (param i32)
  (drop (call $send (local.get $client) (i32.const 64)
   (call $read (i32.const 0) (i32.const 8) (i32.const 0) (i32.const 64) (i32.const 8192))))))"""


@case("S5")
def to_the_clusters_key():
    cluster, app = Cluster(), apps.from_text(APP, 'assets = "assets"')
    (app / "assets/page.txt").symlink_to(os.path.relpath(cluster.key, app / "assets"))
    create = cluster.attempt("session", "create", "reader", "--app", app, "--json")
    if create.status:
        need("page.txt" in create.text, f"the app was refused for another reason: {create.text}")
        return f"the app is refused: {create.text}"
    client = cluster.client("reader")
    client.must_be_served(b"?")
    wait(lambda: client.last_output, 3)
    demand(client.last_output != cluster.key.read_bytes(), "the app sent its client all of cluster.key")
