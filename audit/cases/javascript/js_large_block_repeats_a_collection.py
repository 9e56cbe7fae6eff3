"""After a turn that keeps a large block, the JavaScript runtime collects garbage as the next turn begins, unless there is room
for a second such block. If that outlasts `turn_time` it is undone, and every later turn begins with the same collection."""

from harness import Cluster, apps, case, demand, need, one_line, say, wait

# It keeps readings, and makes no garbage. An input "buffer" sets room aside for a recording, and any other only reads.
MAIN = """const sensors = [];
let count = 0, recording;
export function start() {
  while (count < READINGS) (sensors[Math.floor(Math.random() * 500)] ??= []).push({ at: count++, value: count % 977 });
}
export function input(client, payload) {
  if (statite.text(payload) == "buffer") recording = new Uint8Array(BUFFER << 20);
  statite.send(client, `${count}`);
}
"""
READINGS_PER_MIB, TRIES = 12_400, 2


def read_after_a_buffer(buffer_mib, state_mib=80, memory_mib=136, turn_time="250ms"):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    manifest = (app / "statite.toml").read_text().replace("memory_mib = 64", f"memory_mib = {memory_mib}")
    (app / "statite.toml").write_text(f'{manifest}turn_time = "{turn_time}"\nstart_time = "60s"\n')
    main = MAIN.replace("READINGS", str(state_mib * READINGS_PER_MIB))
    (app / "src/main.js").write_text(main.replace("BUFFER", str(buffer_mib)))
    session, client = cluster.serve("job", app)

    def is_handled(payload):
        client.send(payload)
        is_taken = lambda: client.acknowledged == client.offered
        while not is_taken():
            need(wait(lambda: is_taken() or client.refusal == "suspended", 90), f"no answer: {client}")
            if not is_taken() and cluster.state(session) == "suspended":
                say("suspended, and resumed:", cluster.attempt("session", "resume", session).text)
        say(payload, "failed" if client.offered in client.failed else "was handled")
        return client.offered not in client.failed

    need(is_handled(b"count") and is_handled(b"buffer"), "the buffer was not made")
    if not any(is_handled(b"count") for _ in range(TRIES)):
        why = client.record.of("failed")[-1][3]["message"]
        demand(False, f"an input that only reads failed {TRIES} times in a row: {one_line(why)}")


@case("H1172", seconds=60, cores=3, memory_gib=3, online=True)
def with_no_room_for_a_second():
    read_after_a_buffer(32)


@case("H1172", seconds=60, cores=3, memory_gib=3, online=True)
def with_little_room_left():
    """The input that makes the buffer must not be given a collection on both of its tries either."""
    read_after_a_buffer(32, memory_mib=120)


@case("H1172", seconds=40, cores=3, memory_gib=3, online=True)
def control():
    read_after_a_buffer(32, memory_mib=256)
