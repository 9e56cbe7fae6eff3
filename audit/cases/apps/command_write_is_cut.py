"""A command's blocking write must carry on in the next turn, and not be cut where its turn reaches 1 MiB."""

from harness import Cluster, apps, case, demand, wait

ROWS = 70_000
SOURCE = r"""#include <stdio.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <unistd.h>
static char all[4 << 20];
int main(void) {
    char line[128];
    while (fgets(line, sizeof line, stdin)) {
        int rows = atoi(line), size = 0;
        for (int row = 0; row < rows; row++) {
            int length = sprintf(all + size, "row %07d: crack %030d mm\n", row, 10);
            write(1, all + size, length);
            size += length;
        }
        struct iovec parts[] = {{all, 1000}, {all + 1000, size - 1000}, {"end\n", 4}};
        printf("%d\n", writev(1, parts, 3) == size + 4);
        fflush(stdout);
    }
}
"""


@case("O34")
def in_short_writes_and_then_in_one():
    _, client = Cluster().serve("s", apps.command(SOURCE))
    client.must_be_served(b"%d\n" % ROWS)
    wait(lambda: (client.last_output or b"")[-2:] in (b"0\n", b"1\n"), 60)
    got = b"".join(client.outputs()).decode().splitlines()
    wanted = [f"row {row:07}: crack {10:030} mm" for row in range(ROWS)] * 2 + ["end", "1"]
    demand(got == wanted, f"the client got {len(got)} of {len(wanted)} lines, among them {sorted(set(got) - set(wanted))[:2]}")
