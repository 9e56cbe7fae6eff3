"""The lists of open bugs must agree with the journal, and documents must link to files that exist."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def listed(text):
    return set(re.findall(r"(?m)^- \[\w+\]\((?:\.\./)?journal/bugs/(\S+)\)", text))


def bugs(*states):
    return {it.name for it in (ROOT / "journal/bugs").glob("*.md") if it.read_text().lstrip("*").startswith(states)}


class Documents(unittest.TestCase):
    def test_the_known_issues_are_exactly_the_bugs_that_are_not_fixed(self):
        self.assertEqual(listed((ROOT / "docs/known-issues.md").read_text()), bugs("Open", "Partly"))

    def test_the_readme_lists_exactly_the_open_losses_and_wrong_answers(self):
        worst = (ROOT / "docs/known-issues.md").read_text().split("## Losses and wrong answers")[1].split("\n## ")[0]
        self.assertEqual(listed((ROOT / "README.md").read_text().split("## Known issues")[1]), listed(worst))

    def test_the_fault_model_names_every_bug_that_is_outside_it(self):
        excluded = (ROOT / "docs/promises.md").read_text().split("### Outside it")[1].split("\n## ")[0]
        self.assertLessEqual(bugs("Outside"), set(re.findall(r"journal/bugs/([\w.-]+)", excluded)))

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
