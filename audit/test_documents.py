"""The README's list of bugs must agree with the journal and the cases, and documents must link to files that exist."""

import ast
import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BUGS = list((ROOT / "journal/bugs").glob("*-*.md"))


def listed():
    known_issues = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1]
    return re.findall(r"(?m)^- \[\w+\]\(journal/bugs/(\S+)\): ", known_issues)


def bugs(*states):
    return {it.name for it in BUGS if it.read_text().lstrip("*").startswith(states)}


def id_of(file_name):
    return file_name.split("-")[0].upper()


def marked_ids():
    """Of the cases that are expected to fail."""
    ids = set()
    for path in (ROOT / "audit/cases").rglob("*.py"):
        for node in ast.parse(path.read_text()).body:
            calls = {ast.unparse(it.func): it for it in getattr(node, "decorator_list", []) if isinstance(it, ast.Call)}
            if "expected_to_fail" in calls:
                ids.add(ast.literal_eval(calls["case"].args[0]))
    return ids


def bugs_left():
    """A case that is expected to fail outweighs a file that says "Fixed"."""
    fixed, marked = bugs("Fixed"), marked_ids()
    return {it.name for it in BUGS if it.name not in fixed or id_of(it.name) in marked}


class Documents(unittest.TestCase):
    maxDiff = None

    def test_the_known_issues_have_one_line_for_each_bug_that_is_not_fixed_and_no_other(self):
        self.assertCountEqual(listed(), bugs_left())

    def test_every_case_that_is_expected_to_fail_has_a_file_and_a_line(self):
        marked = marked_ids()
        self.assertTrue(marked, "no mark was found, so the search for them must be wrong")
        self.assertEqual(marked - {id_of(it.name) for it in BUGS}, set())
        self.assertEqual(marked - set(map(id_of, listed())), set())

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
