"""Judges the records of one run. Wrong answers and missed times are kept apart: only the first are certain."""

import json
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import editions
import intruders
import model
import record
from safety import Safety
from service import Service

SAFETY = ["one emitter", "one value", "order", "kept", "effects once", "no divergence", "honest refusal"]
SAFETY += [editions.PROMISE]
SERVICE = ["abrupt loss", "refusal is rare", "overhead", "every input served"]


def judge_session(name, session, events, sink_events, faults, windows, pages=model.FIRST_PAGES, orders=()):
    safety = Safety(name, session, events, sink_events, pages)
    clients = [Service(client, events, faults, windows) for client in range(2)]
    ran = [report.who for _, report in sorted(safety.history.items()) if report.kind == model.UPGRADED]
    orders = [fields[1:] for _, kind, *fields in orders if kind == "upgrade" and fields[0] == session]
    wrong = safety.violations + editions.judge(orders, ran, safety.finished)
    safety.samples[editions.PROMISE] = len(ran)
    if events[-1][1] != "end":
        wrong.append(("record", "it is cut short"))
    offered, served = sum(len(each.due) for each in clients), sum(len(each.served) for each in clients)
    is_refused = all(each.is_refused(float("inf")) for each in clients)
    if fatal := [start for start, _, severity, _ in faults if severity == "fatal"]:
        for each in clients:
            if each.served and each.due[len(each.served) - 1] > fatal[0] + 0.5:
                wrong.append(("honest refusal", f"client {each.client} was served after its data was destroyed"))
            if not any(at > fatal[0] for at, _ in each.refusals):
                wrong.append(("honest refusal", f"client {each.client} was never refused"))
    elif any(severity == "perilous" for _, _, severity, _ in faults) and is_refused:
        pass
    elif safety.losses:
        wrong.append(("kept", f"it lacks acknowledged inputs, by client {safety.losses}, although its data survived"))
    elif safety.endings:
        wrong.append(("kept", f"it ended as {safety.endings} although its data survived"))
    elif served < offered or not safety.finished:
        wrong.append(("every input served", f"{served} of {offered}"))
    # A loss that the faults excuse is still no evidence that the promise holds.
    safety.unchecked["kept"] += sum(safety.losses.values())
    resumes = [resume for each in clients for resume in each.resumes]
    samples = Counter({"abrupt loss": len(resumes), "refusal is rare": offered, "overhead": served})
    return {
        "broken": Counter(promise for promise, _ in wrong + [late for each in clients for late in each.late]),
        "samples": safety.samples + samples + Counter({"every input served": served}),
        "unchecked": safety.unchecked + Counter({"every input served": offered - served}),
        "wrong": [f"{name}: {promise}: {text}" for promise, text in wrong[:10]],
        "late": [f"{name}: {promise}: {text}" for each in clients for promise, text in each.late],
        "counts": Counter(
            offered=offered, served=served, turns=len(safety.history), effects=len(safety.effects),
            repeats_compared=safety.repeats, handovers=len(clients[0].moves), final_states=int(safety.finished),
            upgrades=len(ran), upgrades_ordered=len(orders),
        ),
        "refusals": Counter(reason for each in clients for _, reason in each.refusals),
        "resume_s": resumes,
        "pause_ms": [pause * 1000 for pause in clients[0].pauses],
        "latency_ms": [latency * 1000 for each in clients for latency in each.latencies],
    }


def standings(sessions):
    """A promise is kept only if something could have broken it, and nothing was left unchecked."""

    def standing(promise):
        broken, samples, unchecked = (
            sum(session[key][promise] for session in sessions) for key in ("broken", "samples", "unchecked")
        )
        return "broken" if broken else "kept" if samples and not unchecked else "not tested"

    return {promise: standing(promise) for promise in SAFETY + SERVICE}


def judge_file(out, name, session, *rest):
    return judge_session(name, session, record.read(out / f"{name}.jsonl"), *rest)


def read_faults(events):
    faults = []
    for at, kind, *fields in events:
        if kind == "fault":
            faults.append([at, at, *fields])
        elif kind == "healed" and faults and faults[-1][0] == faults[-1][1]:
            # A fault that found no mark has nothing to end.
            faults[-1][1] = at
    return faults


def spread(values):
    values = sorted(values)
    ranks = {"p50": len(values) // 2, "p95": len(values) * 95 // 100, "max": -1}
    return {"count": len(values)} | {name: round(values[rank], 2) for name, rank in ranks.items() if values}


def judge(out):
    run, sink_events = json.loads((out / "run.json").read_text()), record.read(out / "sink.jsonl")
    lists = [record.read(path) for path in out.glob("faults*.jsonl")]
    happened = [event for events in lists for event in events]
    # Faults of different lists overlap, and "healed" ends the last one of its own list.
    faults = sorted(fault for events in lists for fault in read_faults(events))
    with ProcessPoolExecutor(4) as pool:
        jobs = [
            pool.submit(judge_file, out, name, session, sink_events, faults, run["windows"], run["pages"], happened)
            for name, session in run["sessions"].items()
        ]
        sessions = [job.result() for job in jobs]

    def gathered(key):
        return [item for session in sessions for item in session[key]]

    others = [f"{kind}: {fields}" for _, kind, *fields in happened if kind in ("crashed", "probe failed")]
    admission, intrusions = intruders.judge(out)
    others += intrusions
    verdict = {
        "seed": run["seed"],
        "wrong": gathered("wrong") + others + ["the sink's record is cut short"] * (sink_events[-1][1] != "end"),
        "late": gathered("late") + [fields[0] for _, kind, *fields in happened if kind == "late"],
        "promises": standings(sessions) | {intruders.PROMISE: admission},
        "faults": [what for *_, what in faults],
        "reached": Counter(fields[0] for _, kind, *fields in happened if kind == "reached"),
        "own_network": next((fields[0] for _, kind, *fields in happened if kind == "network"), None),
        "probes_passed": [fields[0] for _, kind, *fields in happened if kind == "probe passed"],
        **{key: sum((session[key] for session in sessions), Counter()) for key in ("samples", "unchecked", "counts", "refusals")},
        **{key: spread(gathered(key)) for key in ("resume_s", "pause_ms", "latency_ms")},
    }
    (out / "verdict.json").write_text(json.dumps(verdict, indent=1))
    return verdict
