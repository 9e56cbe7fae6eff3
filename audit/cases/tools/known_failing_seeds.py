"""The simulator's seeds that miss the limits on service, promises 10 and 11, must keep them.

Each has at most one fault, and a standby in the sky. What a seed does changes with the protocol, so one that passes is no
proof of a fix, and one that fails may show another cause than it did. The stories in `elections.rs` pin the causes.
"""

import re

from harness import advisory, case, demand, need, say, scenarios

DOCUMENTED = [
    8524799, 8534529, 8541299, 8547699, 8559324, 8573622, 8574619, 8575057, 74008029, 73014481, 75005811, 75008170, 8302579,
]
FRESH = [930034207, 930047949, 930049849, 930055619, 930057189, 930059278, 930063192, 930088755, 930089644]


@case("T5", cores=1)
@advisory("what a seed draws changes with the protocol")
def of_promises_10_and_11():
    failures = []
    for seed in DOCUMENTED + FRESH:
        result = scenarios.finished("sim", "--seed", seed)
        verdict = need(re.search(rf"(?m)^seed {seed} .*", result.output + "\n" + result.errors), result.text)[0]
        say(verdict)
        if result.status:
            demand(re.search(": (Resumption|RefusalIsRare): ", verdict), f"another promise is broken: {verdict}")
            failures.append(seed)
    demand(not failures, f"{len(failures)} of {len(DOCUMENTED + FRESH)} seeds miss the limits on service: {failures}")
