"""When a source's links suddenly fail it, no input may wait longer than the 0.5 s that limping.toml allows."""

from harness import case, demand, expected_to_fail, scenarios


def limp(fault):
    overrides = [f'faults=[{{{fault},for="4s",times=16}}]', 'sessions=[{site="north",count=1,profile="long-turns"}]']
    latency = scenarios.figure(scenarios.dry_run(scenarios.SCENARIOS / "limping.toml", *overrides), "latency, ms")
    demand(int(latency.split()[-1]) <= 500, f"an input waited too long: {latency}")


@case("T350", seconds=1)
@expected_to_fail("an input waited too long")
def by_150_ms():
    limp('kind="hold",chance=1.0,delay_s=0.15')


@case("T350", seconds=1)
@expected_to_fail("an input waited too long")
def without_its_link_to_the_ground():
    limp('kind="partition",from="clients"')
