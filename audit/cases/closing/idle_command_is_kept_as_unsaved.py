"""docs/sessions.md: a session that was never saved waits as `unsaved` only for a failure, or unfinished inputs or jobs.

Trigger: a WASI command waits for its next input in a `poll` that has a timeout, as most event loops do.
"""

from harness import Cluster, apps, case, demand, need, wait_for

PROGRAM = """#include <poll.h>
#include <unistd.h>
int main(void) {
    for (char line[256];;) {
        struct pollfd input = {0, POLLIN, 0};
        if (poll(&input, 1, TIMEOUT) > 0) write(1, line, read(0, line, sizeof line));
    }
}"""


def close_when_idle(timeout_ms: int) -> None:
    cluster, app = Cluster(), apps.command(PROGRAM.replace("TIMEOUT", str(timeout_ms)))
    manifest = app / "statite.toml"
    manifest.write_text(manifest.read_text().replace("output = true", "output = true\nclock = true"))
    session, client = cluster.serve("job", app)
    watchers = [cluster.client(session, number) for number in (1, 2)]
    wait_for(lambda: all(each.served for each in watchers), "the watchers to be served")
    need(client.must_be_answered(b"one line\n") == b"one line\n", "the program did not answer")
    closed = cluster.attempt("session", "close", session, "--wait", "30s")
    demand(closed.status == 0, f"its one input has been answered, and it cannot be closed: {closed.text}")


@case("T3022")
def in_a_poll_with_a_timeout() -> None:
    close_when_idle(3_600_000)


@case("T3022")
def control() -> None:
    close_when_idle(-1)


@case("T3022")
def input_that_it_has_not_read_keeps_it() -> None:
    cluster, app = Cluster(), apps.command("#include <unistd.h>\nint main(void) { for (;;) sleep(3600); }")
    manifest = app / "statite.toml"
    manifest.write_text(manifest.read_text().replace("output = true", "output = true\nclock = true"))
    session, _ = cluster.serve("job", app)
    cluster.client(session, 1).must_be_served(b"one line\n")
    closed = cluster.attempt("session", "close", session, "--wait", "30s")
    demand(closed.status == 1 and "1 unfinished input" in closed.text, f"it has not read its input: {closed.text}")
