"""What `.ci/run quick` chooses for a change, and how runs share a machine."""

import os
import runpy
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace

ROOT = Path(__file__).resolve().parent.parent
touched = SimpleNamespace(**runpy.run_path(ROOT / ".ci/touched.py"))
DEPENDENCIES = {"store": [], "host": ["store"], "lab": ["host"], "sky": [], "statite": ["lab", "sky"]}
PACKAGES = {name: touched.Package(f"crates/{name}", set(its)) for name, its in DEPENDENCIES.items()}


class Choices(unittest.TestCase):
    def test_a_change_reaches_dependents_but_a_change_to_tests_does_not(self):
        for file, packages in {
            "crates/store/src/lib.rs": ["host", "lab", "store"], "crates/store/tests/bases.rs": ["store"],
            "crates/statite/src/main.rs": ["statite"], "Cargo.lock": ["host", "lab", "sky", "store"], "README.md": [],
        }.items():
            self.assertEqual(touched.packages_to_test([file], PACKAGES), packages, file)

    def test_a_document_needs_no_build(self):
        files = ["apps/README.md"]
        steps = touched.steps_to_run(files, touched.packages_to_test(files, PACKAGES), touched.cases_to_run(files))
        self.assertEqual(steps, touched.ALWAYS)

    def test_changed_cases_run_unless_they_were_deleted(self):
        files = ["audit/cases/closing/close_wrong_session.py", "audit/cases/closing/gone.py", "crates/store/src/lib.rs"]
        self.assertEqual(touched.cases_to_run(files), ["close_wrong_session", "disks", "recovery"])

    def test_the_map_names_every_area_and_no_other(self):
        areas = {path.parent.name for path in ROOT.glob("audit/cases/*/*.py")} - {"harness", "files"}
        self.assertEqual(set(" ".join(touched.AREAS.values()).split()), areas)


class Sharing(unittest.TestCase):
    def test_a_run_takes_other_cores_or_waits_for_them(self):
        directory, cores = self.enterContext(tempfile.TemporaryDirectory()), sorted(os.sched_getaffinity(0))

        def claim(count):
            command = [sys.executable, "-B", ROOT / ".ci/cores.py", directory, str(count)]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
            run = self.enterContext(subprocess.Popen(command, text=True, **pipes))
            return run, run.stdout.readline().strip()

        first, taken = claim(1)
        self.assertEqual(taken, str(cores[0]))
        if len(cores) > 1:
            second, taken = claim(1)
            self.assertEqual(taken, str(cores[1]))
            second.stdin.close()
        whole, said = claim(len(cores) + 1)
        self.assertIn("Waiting", said)
        first.stdin.close()
        self.assertEqual(whole.stdout.readline().strip(), ",".join(map(str, cores)))
