"""What a restored app sends for an acknowledged input must reach a client, although none has joined it yet."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Service, apps, case, demand, wait, wait_for

PROGRAM = r"""#include <stdio.h>
#include <unistd.h>
int main(void) {
    char line[99];
    while (fgets(line, sizeof line, stdin))
        if (line[0] == 'w') sleep(3), puts("result 42"); else puts("pong");
}"""


def check(number):
    cluster, app = Cluster(), apps.command(PROGRAM)
    manifest, saved = app / "statite.toml", cluster.directory / "saved"
    manifest.write_text(manifest.read_text().replace("output = true", "output = true\nclock = true"))
    _, old = cluster.serve("job", app)
    old.must_be_served(b"work\n")
    cluster.operate("session", "close", "job", "--save", saved)
    cluster.operate("session", "restore", "job", "--from", saved)
    time.sleep(5)
    new = cluster.client("job", number)
    new.must_be_served(b"ping\n")
    printed = lambda: b"".join(old.outputs() + new.outputs())
    wait(lambda: b"pong" in printed(), 20)
    demand(b"result 42" in printed(), f"the program printed its result, and clients got only {printed()}")


@case("O38")
def command_whose_client_returns():
    check(0)


@case("O38")
def command_with_a_new_client():
    check(1)


@case("O38")
def reactor_that_is_given_an_answer():
    cluster = Cluster()
    service, saved = Service(cluster), cluster.directory / "saved"
    _, client = cluster.serve("job", apps.probe(service.url))
    service.available = False
    client.must_be_served(b"E")
    cluster.operate("session", "save", "job", "--out", saved)
    cluster.operate("session", "close", "job", "--force")
    service.available = True
    restored = json.loads(cluster.operate("session", "restore", "job", "--from", saved, "--json"))["id"]
    wait_for(lambda: cluster.show(restored)["unanswered_effects"] == 0, "the answer", every=0.2)

    client = cluster.client(restored)
    client.must_be_served(b"E")
    wait_for(lambda: 2 in apps.answered_effects(client), "the new effect's answer")
    answered = apps.answered_effects(client)
    demand(answered == [1, 2], f"the app told its client of answers 1 and 2, and the client got {answered}")


@case("O38", seconds=25)
def client_waits_for_room():
    cluster = Cluster()
    saved = cluster.directory / "saved"
    cluster.serve("job", apps.probe(limits='client_expiry = "15s"'))
    cluster.operate("session", "close", "job", "--save", saved)
    cluster.operate("session", "restore", "job", "--from", saved)
    tokens = list(ThreadPoolExecutor().map(lambda number: cluster.token("job", number), range(17)))
    others = [cluster.client("job", number, token=tokens[number]) for number in range(1, 17)]
    for each in others:
        each.must_be_served(b"hello")
    client = cluster.client("job", token=tokens[0])
    wait_for(lambda: client.refusal == "too_many_clients", "the refusal")
    others[0].must_be_served(apps.broadcast(1, 8))
    wait(lambda: client.ending, 18)
    demand(not client.ending, f"it was connected, and told to wait for room: {client}")
