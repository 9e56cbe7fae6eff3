"""Each pass of a loop has its own `const`s. That must hold for a `try` block that ends in an exception too, or its callbacks act
on the next pass's values, and nothing reports an error."""

from harness import Cluster, apps, case, demand
from js_continue_shares_a_loop_variable import each_must_count_to_three

# Each line is a part's name and its reading. Every part is listed at the end, also if its reading was bad.
MAIN = """export function input(client, payload) {
  const listers = [];
  for (const line of statite.text(payload).split(";")) {
    try {
      const [part, reading] = line.split("=");
      listers.push(() => part);
      JSON.parse(reading);
    } catch {
      console.warn("a bad reading");
    }
  }
  statite.send(client, `${listers.map((each) => each())}`);
}
"""


def list_parts(readings):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(MAIN)
    _, client = cluster.serve("job", app)
    parts = client.must_be_answered(readings)
    demand(parts == b"oil,brake,bolts", f"the parts were oil, brake and bolts, and the closures saw {parts}")


@case("O1175", seconds=20, online=True)
def with_a_caught_exception():
    list_parts(b"oil=1;brake=?;bolts=3")


@case("O1175", seconds=20, online=True)
def control():
    list_parts(b"oil=1;brake=2;bolts=3")


BODIES = [
    "try { { let i = n; keep(() => i); throw 0; } } catch {}",
    "try { let i = n; keep(() => i); throw 0; } finally { continue; }",
    "try { let i = n; keep(() => i); return; } finally { continue; }",
    "try { try { throw n; } catch (i) { keep(() => i); throw 0; } } catch {}",
    "try { throw n; } catch (i) { keep(() => i); throw 0; } finally { continue; }",
    "try { for (const i of [n]) { keep(() => i); throw 0; } } catch {}",
]


@case("O1175", seconds=20, online=True)
def on_every_way_out_of_a_block():
    each_must_count_to_three(f"for (const n of [1, 2, 3]) {body}" for body in BODIES)
