#!/usr/bin/python3
"""Holds a record against the promises, and then shows that each check notices a lie: check.py RECORD"""

import copy
import json
import sys
from collections import Counter, defaultdict

# PostgreSQL's tables of conflicts. Each mode has a mark for each mode, in this order.
TABLE_CONFLICTS = {
    "ACCESS SHARE": ".......x", "ROW SHARE": "......xx", "ROW EXCLUSIVE": "....xxxx",
    "SHARE UPDATE EXCLUSIVE": "...xxxxx", "SHARE": "..xx.xxx", "SHARE ROW EXCLUSIVE": "..xxxxxx",
    "EXCLUSIVE": ".xxxxxxx", "ACCESS EXCLUSIVE": "xxxxxxxx",
}
ROW_CONFLICTS = {"KEY SHARE": "...x", "SHARE": "..xx", "NO KEY UPDATE": ".xxx", "UPDATE": "xxxx"}
UNKNOWN = {"closed", "silent", "08007"}
EXPECTED = {"ok", "refused", "40001", "40P01", "25006", "57P01", "57P03", "53000", *UNKNOWN}
# Members may go on catching up for this long after all are online.
AFTERMATH_SECONDS = 2


class Record:
    def __init__(self, events):
        self.events = events

    def of(self, *kinds):
        return [event for event in self.events if event["kind"] in kinds]

    def having(self, field):
        return [event for event in self.events if field in event]

    def calm(self, events):
        faults = self.of("fault")
        return [
            it for it in events
            if not any(it["began"] < fault["ended"] + AFTERMATH_SECONDS and fault["began"] < it["ended"] for fault in faults)
        ]

    def states(self):
        return [event["state"] for event in self.of("final") if event["state"]]


def conflict(a, b):
    def clash(table, field):
        return table[a[field]][list(table).index(b[field])] == "x"

    share_a_row = set(a.get("rows", [])) & set(b.get("rows", []))
    return clash(TABLE_CONFLICTS, "table_mode") or share_a_row and clash(ROW_CONFLICTS, "row_mode")


def repeats(events, key):
    """Each check yields, for each thing that it judges, what is wrong with it or something false."""
    seen = {}
    for event in events:
        yield key(event) in seen and f"{seen[key(event)]} and {event['id']} both have {key(event)}"
        seen[key(event)] = event["id"]


def holders_never_overlap(record):
    """D21, D26. A lock is held from its grant until the last statement that succeeded was sent."""
    holding = defaultdict(list)
    for new in sorted(record.having("held"), key=lambda it: it["granted"]):
        others = holding[new["gate"]] = [it for it in holding[new["gate"]] if it["held"] > new["granted"]]
        yield [
            [(it["id"], it["table_mode"], it.get("row_mode")) for it in (old, new)] for old in others if conflict(old, new)
        ]
        others.append(new)


def no_number_is_sold_twice(record):
    """B5. Only work whose lock was still held afterwards is judged."""
    return repeats([it for it in record.having("number") if "held" in it], lambda it: (it["gate"], it["number"]))


def scans_return_each_row_once(record):
    """D22"""
    for event in record.having("read"):
        yield [row for row, _ in event["read"]] != event["rows"] and event["id"]


def waiters_find_their_row(record):
    """B8, D22. The row had committed before the statement was sent, and nobody deletes it for good."""
    for event in record.having("found"):
        yield event["found"] != [event["sought"]] and (event["id"], event["scan"], event["statement"])


def no_increment_is_lost(record):
    """D22, D30"""
    return repeats([it for it in record.having("raised") if "committed" in it], lambda it: (it["gate"], *it["raised"]))


def ranges_never_overlap(record):
    """D35"""
    owners = {}
    for event in record.having("range"):
        first, last = event["range"]
        rivals = {owners.setdefault((event["sequence"], n), event["id"]) for n in range(first, last + 1)} - {event["id"]}
        yield rivals and f"{event['id']} has numbers of {rivals}"


def deferred_values_are_unique(record):
    """D5"""
    yield from repeats([it for it in record.of("claim") if "committed" in it], lambda it: it["place"])
    for event in record.having("places"):
        yield event["places"] != list(range(1, len(event["places"]) + 1)) and event["id"]
    for state in record.states():
        yield [place for place, count in Counter(place for _, place in state["claims"]).items() if count > 1]


def duplicates_are_real(record):
    """D10"""
    for state in record.states()[:1]:
        taken = {place for _, place in state["claims"]}
        for event in record.of("claim"):
            if event["answer"] == "23505":
                yield event["place"] not in taken and event["id"]


def commits_are_as_answered(record):
    """B1, D11, D41. A block whose client vanished leaves no trace."""
    states = [{table: set(ids) for table, ids in state["rows"].items()} for state in record.states()]
    for event in record.having("row"):
        if "committed" in event or "committing" not in event or event["answer"] not in UNKNOWN:
            is_wrong = any((event["id"] in state[event["row"]]) != ("committed" in event) for state in states)
            yield is_wrong and (event["id"], event["kind"], event["answer"])


def nothing_waits_needlessly(record):
    """D10, D23, D54. Judged only while there is no fault."""
    for event in record.calm(record.having("at_once")):
        yield "answered" not in event and (event["id"], event["kind"], event["answer"])


def reindex_never_loses(record):
    """D10. Judged only while there is no fault."""
    for event in record.calm(record.having("sql")):
        if "REINDEX" in event["sql"]:
            yield event["answer"] == "40001" and event["id"]


def errors_have_a_cause(record):
    """D10"""
    causes = {"claim": "23505", "share_key": "55P03"}
    kills = record.having("was_rewriting")
    for event in record.having("answer"):
        is_expected = event["answer"] in EXPECTED or event["answer"] == causes.get(event["kind"])
        if event["answer"] == "08006":  # Its backend was killed, and its member not yet.
            is_expected = any(event["began"] < it["ended"] and it["began"] < event["ended"] for it in kills)
        yield not is_expected and (event["id"], event["kind"], event["answer"], event.get("errors"))


def members_sell_beside_a_fault(record):
    """B16, B17"""
    sales = [it for it in record.of("sell") if "committed" in it]
    for fault in record.having("must_sell"):
        start, end = fault["during"]
        sellers = {it["members"]["own"] for it in sales if start < it["began"] and it["ended"] < end}
        for member in fault["must_sell"]:
            yield member not in sellers and (fault["name"], member)


def members_heal_themselves(record):
    """D46, D53"""
    for fault in record.of("fault"):
        yield not (fault["recovered"] and fault.get("have_ended", True)) and fault["name"]


def members_end_identical(record):
    """B7, D8, D28"""
    for event in record.of("final"):
        state = event["state"]
        yield not state and f"{event['member']} did not answer"
        if state:
            yield state["digests"] != record.states()[0]["digests"] and f"{event['member']} differs"
            yield set(state["in_indexes"]) != {state["in_heap"]} and f"an index of {event['member']} is wrong"
            yield state["locks"] and f"{state['locks']} locks are left"


def logs_have_no_alarm(record):
    """D41, D55. An exception in a client is one too."""
    yield False
    yield from (event["line"] for event in record.of("alarm"))


def twin(record, *fields):
    """Adds a copy of an event that has these fields, under another id."""
    event = next(it for it in record.events if all(field in it for field in fields))
    record.events.append({**event, "id": 0})


def spoil(events, **fields):
    next(iter(events)).update(fields)


LIES = {
    holders_never_overlap: lambda it: twin(it, "number", "held"),
    no_number_is_sold_twice: lambda it: twin(it, "number", "held"),
    scans_return_each_row_once: lambda it: spoil(it.having("read"), read=[]),
    waiters_find_their_row: lambda it: spoil(it.having("found"), found=[]),
    no_increment_is_lost: lambda it: twin(it, "raised", "committed"),
    ranges_never_overlap: lambda it: twin(it, "range"),
    deferred_values_are_unique: lambda it: twin(it, "place", "committed"),
    duplicates_are_real: lambda it: spoil(it.of("claim"), answer="23505", place=-1),
    commits_are_as_answered: lambda it: twin(it, "row", "committed"),
    nothing_waits_needlessly: lambda it: next(iter(it.calm(it.having("answered")))).pop("answered"),
    reindex_never_loses: lambda it: spoil(it.calm(it.of("sell")), sql="REINDEX", answer="40001"),
    errors_have_a_cause: lambda it: spoil(it.of("sell"), answer="XX000"),
    members_sell_beside_a_fault: lambda it: spoil(it.of("fault"), must_sell=[0], during=[0, 0]),
    members_heal_themselves: lambda it: spoil((f for f in it.of("fault") if f["recovered"]), recovered=False),
    members_end_identical: lambda it: spoil(it.states(), in_heap=-1),
    logs_have_no_alarm: lambda it: it.events.append({"kind": "alarm", "line": "panicked"}),
}


def notices(check, lie, record, violations):
    record = Record([copy.deepcopy(it) if it["kind"] == "final" else {**it} for it in record.events])
    try:
        lie(record)
    except StopIteration:
        return False
    return sum(map(bool, check(record))) > violations


def report(path):
    """Prints a verdict on each check, and returns whether all held."""
    with open(path) as file:
        record = Record([json.loads(line) for line in file])
    has_passed = True
    for check, lie in LIES.items():
        verdicts = list(check(record))
        violations = [verdict for verdict in verdicts if verdict]
        is_sharp = notices(check, lie, record, len(violations))
        verdict = "BROKEN" if violations else "MISSED ITS LIE" if not is_sharp else "held" if verdicts else "not put to the test"
        print(f"{check.__name__:30} {verdict}: {len(violations)} of {len(verdicts):,}", *violations[:3], sep="\n    ")
        has_passed &= is_sharp and not violations
    acts, faults = record.having("answer"), record.of("fault")
    print(f"{len(faults)} faults, {len(acts):,} acts, {len(record.having('committed')):,} of them judged as commits")
    print(f"{sum(it.get('was_rewriting', 0) for it in faults)} kills began during a rewrite")
    print("answers:", dict(Counter(event["answer"] for event in acts).most_common()))
    return has_passed


if __name__ == "__main__":
    sys.exit(not report(sys.argv[1]))
