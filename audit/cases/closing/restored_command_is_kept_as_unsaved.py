"""docs/sessions.md: a session that was never saved waits as `unsaved` only for a failure, or unfinished inputs or jobs.

Trigger: a WASI command was busy at a `close --save`. It is restored, finishes that work, and blocks in `read`.
"""

from harness import Cluster, apps, case, demand, wait_for

PROGRAM = """#include <poll.h>
#include <unistd.h>
int main(void) {
    for (char line[256];;) {
        int length = read(0, line, sizeof line);
        struct pollfd input = {0, POLLIN, 0};
        if (line[0] == 'W') poll(&input, 1, 3600000);
        else write(1, line, length);
    }
}"""


def close_restore_and_close(line: bytes) -> None:
    cluster, app = Cluster(), apps.command(PROGRAM)
    manifest, save = app / "statite.toml", cluster.directory / "save"
    manifest.write_text(manifest.read_text().replace("output = true", "output = true\nclock = true"))
    session, client = cluster.serve("job", app)
    client.must_be_served(line)
    cluster.operate("session", "close", session, "--save", save)
    cluster.operate("session", "restore", "copy", "--from", save)
    client = cluster.client("copy")
    client.must_be_served(b"the last line\n")
    wait_for(lambda: b"the last line\n" in client.outputs(), "the program to answer")
    closed = cluster.attempt("session", "close", "copy", "--wait", "30s")
    demand(closed.status == 0, f"the restored program has nothing left to do, and cannot be closed: {closed.text}")


@case("T3023")
def that_was_busy_at_the_save() -> None:
    close_restore_and_close(b"Wait for more\n")


@case("T3023")
def control() -> None:
    close_restore_and_close(b"an ordinary line\n")
