"""The README's list of open bugs must agree with the journal, and documents must link to files that exist."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


class Documents(unittest.TestCase):
    def test_the_readme_lists_exactly_the_bugs_that_are_not_fixed(self):
        known_issues = (ROOT / "README.md").read_text().split("## Known issues")[1]
        listed = set(re.findall(r"(?m)^- \[\w+\]\(journal/bugs/(\S+)\)", known_issues))
        files = (ROOT / "journal/bugs").glob("*.md")
        self.assertEqual(listed, {it.name for it in files if it.read_text().lstrip("*").startswith(("Open", "Partly"))})

    def test_every_link_leads_to_a_file(self):
        pages = [*ROOT.glob("*.md"), *(page for part in ("docs", "journal", "audit") for page in (ROOT / part).rglob("*.md"))]
        broken = [
            (str(page.relative_to(ROOT)), target)
            for page in pages
            # Those pages link to files of the commit that they describe.
            if "unreleased" not in page.parts
            for target in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())
            if not (page.parent / target).exists()
        ]
        self.assertEqual(broken, [])
