"""One input must not wedge a command for good, even if the program reaches its failing part only in a later turn.

`dump` prints 1.3 MB and `quit` exits, like SQLite's `.dump` and `.quit`. By itself `quit` fails its turn, and the program
carries on. After a `dump` in the same input, the first turn ends at 1 MiB of output with `quit` still unread.
"""

import time

from harness import Cluster, apps, case, demand, need, wait, wait_for

PROGRAM = r"""#include <stdio.h>
#include <string.h>
int main(void) {
    char line[256];
    long count = 0;
    while (fgets(line, sizeof line, stdin)) {
        if (!strcmp(line, "add\n")) printf("%ld\n", ++count);
        if (!strcmp(line, "dump\n")) for (int i = 0; i < 20000; i++) printf("%064d\n", i);
        if (!strcmp(line, "quit\n")) return 0;
    }
}"""


def is_answered(client, seconds):
    before = client.output_count
    is_served = client.is_served(seconds, b"add\n")
    return is_served and wait(lambda: client.output_count > before, 1) and client.offered not in client.failed


@case("H7", seconds=50)
def dump_and_quit():
    cluster = Cluster(engines=["winch"])
    _, client = cluster.serve("shell", apps.command(PROGRAM))
    client.must_be_answered(b"add\n")
    client.must_be_served(b"quit\n")
    wait_for(lambda: client.failed, "the exit to fail its turn")
    need(is_answered(client, 60), "a plain exit was not survived")

    client.must_be_served(b"dump\nquit\n")
    time.sleep(2)
    answers = 0
    for _ in range(4):
        cluster.attempt("session", "resume", "shell")
        answers += sum(bool(is_answered(client, 5)) for _ in range(3))
    demand(answers, "after one input, none of 12 further inputs was answered in 4 resumptions")
