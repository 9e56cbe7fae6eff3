"""docs/sky.md, on tables: a site is read as it was written, or its line is reported.

Trigger: a quote that is never closed, or a name with a space in a table that spaces separate, beside a column that is
not filled in. Ordinary lists are also refused: one whose first column is headed `#`, and one with a title above `, `.
"""

import tomllib

from harness import case, demand, machine

SKY = """[sky]
site_list = "sites.csv"
shells = [{ planes = 1, sats = 20, altitude_km = 550, inclination = 53, min_elevation = 25 }]
"""
RIGHT = [(53.885, 1.791), (41.03, -70.62)]


def read(text, may_refuse):
    directory = machine.new_directory("sites")
    (directory / "sites.csv").write_text(text)
    (directory / "sky.toml").write_text(SKY)
    hosts = ",".join(f"127.0.0.{number}:7400" for number in range(1, 21))
    made = machine.attempt("keys", "new", directory / "fleet", "--hosts", hosts, "--sky", directory / "sky.toml")
    if made.status:
        return demand(may_refuse and "line" in made.text, f"it is refused: {made.text[-120:]}")
    places = tomllib.loads((directory / "fleet/cluster.toml").read_text())["sky"]["places"]
    demand([(each["latitude"], each["longitude"]) for each in places] == RIGHT, f"it is read as {places}")


@case("O1802", seconds=1)
def unclosed_quote():
    read('name,latitude,longitude,notes\nnorth,53.885,1.791,"new\nwest,41.03,-70.62,old\n', may_refuse=True)


@case("O1802", seconds=1)
def name_with_a_space():
    read("name latitude longitude notes\nNorth 1 53.885 1.791\nWest 41.03 -70.62 old\n", may_refuse=True)


@case("O1802", seconds=1)
def numbered_rows():
    read("#,name,latitude,longitude\n1,north,53.885,1.791\n2,west,41.03,-70.62\n", may_refuse=False)


@case("O1802", seconds=1)
def title_and_spaces_after_commas():
    read("Wind farms\nname, latitude, longitude\nnorth, 53.885, 1.791\nwest, 41.03, -70.62\n", may_refuse=False)


@case("O1802", seconds=1)
def control():
    read('No., name, latitude, longitude, notes\n1, north, 53.885, 1.791,"new"\n2, west, 41.03, -70.62, old\n', may_refuse=False)
