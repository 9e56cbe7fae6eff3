"""A line that a command can handle must not be failed because it was first tried with no sleeps."""

from harness import Cluster, apps, case, changes, demand

PROGRAM = r"""#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
    char line[256];
    while (fgets(line, sizeof line, stdin)) {
        time_t began = time(NULL);
        sleep(2);
        volatile long took = time(NULL) - began;
        printf("%ld a second\n", 1000 / took);
    }
}"""


@case("H7")
def by_the_date():
    cluster, app = Cluster(engines=["winch"]), apps.command(PROGRAM)
    changes.edit(app / "statite.toml", "output = true", "output = true\nclock = true\nwall_clock = true")
    _, client = cluster.serve("timer", app)
    demand(client.answer_to(30, b"go\n"), f"the line is not answered: {client}, failed {sorted(client.failed)}")
