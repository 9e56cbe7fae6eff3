"""How a case is declared, how it waits, and the ways in which it can end."""

import time

# Set-up waits for conditions, so this matters only when one never comes.
SET_UP_S = 90
BEGAN = time.time()


class Broken(Exception):
    """The system did not do what the case demands."""


class NotSetUp(Exception):
    """The case never got as far as its demand, and so shows nothing."""


def case(bug, *, seconds=15, cores=None, memory_gib=1, online=False):
    """Declares a case. `seconds` only orders a run, until the case has been measured. A case that declares whole `cores`
    has them to itself, and one that is `online` can reach a package registry."""
    owns_cores = cores is not None and cores >= 1
    # Those are the JavaScript cases, in which every host compiles QuickJS.
    cores = cores or (2 if online else 0.5)
    return noting(bug=bug, seconds=seconds, cores=cores, owns_cores=owns_cores, memory_gib=memory_gib, online=online)


def expected_to_fail(reason):
    """The mark of an open bug: the case must break a demand whose message contains `reason`."""
    return noting(expected=reason)


def advisory(why):
    """The case runs and is reported, but cannot decide the run."""
    return noting(advisory=why)


def noting(**notes):
    def decorate(function):
        vars(function).update(notes)
        return function

    return decorate


def demand(is_kept, otherwise):
    if not is_kept:
        raise Broken(otherwise)


def need(value, otherwise):
    if not value:
        raise NotSetUp(otherwise)
    return value


def wait(condition, seconds, every=0.01):
    """The condition's first true value, or its last one when the time is up."""
    deadline = time.time() + seconds
    while not (value := condition()) and time.time() < deadline:
        time.sleep(every)
    return value


def wait_for(condition, what, every=0.02):
    """Waits for a step of the set-up."""
    return need(wait(condition, SET_UP_S, every), f"waited {SET_UP_S} s for {what}")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


def one_line(text, limit=300):
    return " ".join(str(text).split())[:limit]
