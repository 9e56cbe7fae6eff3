"""The example systemd units keep a process running through the faults that it is meant to survive."""

import unittest
from pathlib import Path

EXAMPLES = Path(__file__).parent.parent / "docs/examples"


class Units(unittest.TestCase):
    def test_they_wait_for_their_disks_and_never_give_up(self):
        for name in "statite", "statite-station":
            lines = (EXAMPLES / f"{name}.service").read_text().splitlines()
            wanted = {f"RequiresMountsFor=/var/lib/{name}", "StartLimitIntervalSec=0", "LimitNOFILE=524288"}
            self.assertLessEqual(wanted, set(lines))

    def test_a_compiler_that_is_killed_does_not_stop_its_host(self):
        self.assertIn("\nOOMPolicy=continue\n", (EXAMPLES / "statite.service").read_text())
