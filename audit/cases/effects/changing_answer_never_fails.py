"""An app loops for ever on an answer. That must suspend the session once two hosts have tried it.

The second host asks the service again. The call only reads, so the service keeps no keys, and each answer has the time.
"""

import time

from harness import Cluster, case, demand, need, wait
from ordinary_services import CALLER, reply, serve

LOOPS_ON_AN_ANSWER = CALLER.replace("(i32.store (i32.const 1020)", "(loop (br 0)) (i32.store (i32.const 1020)")


def ask_for_the_wind(clock):
    cluster, terms = Cluster(), []

    def post(headers, body):
        terms.append(headers["statite-term"])
        return reply(200, b'{"wind": 12, "at": %.3f}' % clock())

    session, client = serve(cluster, post, app=LOOPS_ON_AN_ANSWER)
    client.must_be_served(b"wind?")
    need(wait(lambda: cluster.state(session) == "suspended" or len(set(terms)) >= 12, 50, 0.5), "the turns took too long")
    demand(
        cluster.state(session) == "suspended",
        f"the answer's turn never counts as failed: the call was made {len(terms)} times in {len(set(terms))} terms, "
        f"and `status` exits with {cluster.attempt('status').status}",
    )


@case("H1255", seconds=20, cores=1.5)
def each_answer_has_the_time():
    ask_for_the_wind(time.time)


@case("H1255", cores=1.5)
def control():
    ask_for_the_wind(lambda: 0)
