"""O1270 and O1427 together: `193c9407` suspended an app that was holding its inputs for the answer on which it failed.

files/awaited-events.tar.xz has what that release left on hosts and stations. From the project's root, it is written by:

    STATITE=<its binary> PYTHONPATH=$(printf %s: audit audit/cases{,/*/}) python3 -m upgrade_drops_an_awaited_event
"""

import functools
import shutil

import upgrade_drops_a_failed_event as plain
from harness import case, machine, releases

ARCHIVE = machine.FILES / "awaited-events.tar.xz"


def use_holding_apps():
    plain.app = functools.partial(plain.app, holds=True)


def suspend_and_stop():
    use_holding_apps()
    return plain.suspend_and_stop()


def disks_of_193c9407():
    use_holding_apps()
    old = machine.new_directory("earlier")
    shutil.unpack_archive(ARCHIVE, old)
    return old


@case("O1625", seconds=30)
def after_a_restore():
    plain.mend_and_resume(disks_of_193c9407(), "answer", restores=True)


@case("O1625", seconds=30)
def in_place():
    plain.mend_and_resume(disks_of_193c9407(), "answer")


@case("O1625")
def control():
    plain.mend_and_resume(suspend_and_stop(), "answer", restores=True)


if __name__ == "__main__":
    with releases.recording():
        releases.pack(suspend_and_stop(), ARCHIVE)
