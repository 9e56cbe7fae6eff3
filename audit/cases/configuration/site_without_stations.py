"""A site without stations keeps its data and serves nothing. All of that data opens once it has stations."""

from harness import apps, case, changes, demand
from harness.before_stations import must_open, upgraded


def must_be_refused(cluster, *words, file=None):
    result = cluster.attempt("session", *words, file=file)
    demand(result.status == 2 and "has no station" in result.text, f"{words} exited with {result.status}: {result.text}")


@case("O150", seconds=35)
def a_silent_crew_keeps_its_name():
    cluster, session, client, crew = upgraded(8)
    cluster.freeze(*crew)
    listed = cluster.attempt("session", "list")
    demand(listed.status == 1 and "has no station" in listed.text, f"the list passes for whole: {listed.text}")
    must_be_refused(cluster, "create", "job", "--app", apps.echo())
    must_be_refused(cluster, "create", "job", "--app", apps.echo(), "--name-is-unused")
    cluster.thaw(*crew[1:])
    demand([it["id"] for it in cluster.sessions()] == [session], "one silent host hides a session")
    cluster.thaw(crew[0])
    must_open(cluster, client)
    cluster.create("other", apps.echo())


@case("O2", seconds=25)
def it_is_saved_and_is_not_closed():
    cluster, _, client, _ = upgraded(4)
    elsewhere = changes.other_operator(cluster, "elsewhere")
    cluster.operate("session", "save", "job", "--out", cluster.directory / "saved")
    for flags in [], ["--force"], ["--discard-unsaved"], ["--save", cluster.directory / "last"]:
        must_be_refused(cluster, "close", "job", *flags, file=elsewhere)
    must_open(cluster, client)


@case("R83", seconds=25)
def it_is_not_resumed():
    cluster, _, client, _ = upgraded()
    must_be_refused(cluster, "resume", "job", "--accept-loss", "--copy-will-never-run", "--without-service")
    must_open(cluster, client)


@case("O122", seconds=25)
def no_copy_is_restored():
    cluster, _, client, _ = upgraded()
    saved = cluster.directory / "saved"
    cluster.operate("session", "save", "job", "--out", saved)
    must_be_refused(cluster, "restore", "copy", "--from", saved, "--original-will-never-run")
    must_open(cluster, client)


@case("R1233", seconds=25)
def all_of_its_stations_have_been_revoked():
    cluster, _, client, _ = upgraded()
    edited = cluster.directory / "edited.toml"
    text = cluster.file.read_text()
    edited.write_text(text + "\n[revoked]\n" * ("[revoked]" not in text))
    edited.write_text(edited.read_text().replace("[revoked]\n", '[revoked]\nstations = ["farm/1", "farm/2"]\n'))
    cluster.operate("cluster", "apply", edited)
    must_open(cluster, client, ("farm/3", "farm/4"))
