"""An input that fits once garbage has been collected is handled, once, and nobody is told of a failure."""

from harness import case, demand
from js_reports_are_true import Session


@case("O100", seconds=40, online=True)
def for_a_large_string():
    session = Session()
    session.send("globalThis.kept = new Uint8Array(46 << 20); 0")
    for note in "ABCD":
        number = session.send(f"store('{note}'); globalThis.it = ['x'.repeat(10 << 20)]; it.push(it)")
        session.demand_handled(number, note.encode())
        session.send("it = null")
    demand(session.client.last_output == b"stored A,B,C,D" and not session.client.failed, str(session))
