"""Two assets are two files. Programs such as cmp, diff and clang ask `stat` whether two names are one file."""

from harness import Cluster, apps, case, demand

SOURCE = r"""#include <stdio.h>
#include <sys/stat.h>
int main(void) {
    char one[99], other[99];
    while (scanf("%98s %98s", one, other) == 2) {
        struct stat a, b;
        if (stat(one, &a) || stat(other, &b)) puts("missing");
        else puts(a.st_dev == b.st_dev && a.st_ino == b.st_ino ? "the same file" : "two files");
    }
}
"""


def compare(line):
    app = apps.command(SOURCE)
    manifest = app / "statite.toml"
    manifest.write_text(manifest.read_text().replace("output = true", 'output = true\nassets = "assets"'))
    (app / "assets/a").write_text("torque 12")
    (app / "assets/b").write_text("torque 1250")
    return Cluster().serve("s", app)[1].must_be_answered(line)


@case("O53")
def two_files():
    answer = compare(b"/assets/a /assets/b\n")
    demand(answer == b"two files\n", f"two assets with other contents are {answer}")


@case("O53")
def control():
    demand(compare(b"/assets/a /assets/./a\n") == b"the same file\n", "one file is two")
