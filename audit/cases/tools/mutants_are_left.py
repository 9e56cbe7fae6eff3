"""Every mutant of the protocol must be caught by a test, or be known to be harmless.

This reads the record of the last run, since a run takes hours. It applies no mutant.
"""

from harness import case, demand, expected_to_fail, machine, need


@case("K6", seconds=1)
@expected_to_fail("neither caught nor known to be harmless")
def in_the_record():
    _, *sections = (machine.PROJECT / "journal/mutation-survivors.txt").read_text().split("\n# ")
    need(sections, "the list has no headings")
    left = [line for each in sections if not each.startswith("Harmless") for line in each.splitlines()[1:] if line]
    demand(not left, f"{len(left)} mutants are neither caught nor known to be harmless, such as {left[:1]}")
