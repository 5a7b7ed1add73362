#!/usr/bin/python3
"""Checks a record made by record.py against each promise. Exits with 1 if one was broken.

Each check yields a sentence for each violation. The receipts that the members hold at the end say
which writes committed, and in what order for each register.
"""

import argparse
import json
import math
import sys
from collections import Counter, defaultdict, namedtuple

CERTAINLY_NOT_COMMITTED = {"40001", "40P01", "25006", "53000", "57P01", "57P03", "58000"}
# 57P02 is how PostgreSQL says that it is about to close the connection.
MAYBE_COMMITTED = {"08007", "08006", "57P02", "closed", "silent"}
# Shorter times without a commit are not listed.
PAUSE_SECONDS_MIN = 0.5
JOB_ACTS = {"change_schema", "rewrite"}
# The documents allow these errors to certain transactions only.
ONLY_FOR = {"58000": JOB_ACTS, "23P01": {"book", "extend"}}
# A job is aborted 2 s after its origin stopped serving. The rest is for noticing that, and slack.
ORPHAN_SECONDS_MAX = 10
# The series of locks.py.
LOCKED_SERIES, RAISED_SERIES = range(4), range(4, 6)

Booking = namedtuple("Booking", "seat first end touches")


class Record:
    def __init__(self, events):
        of_kind = defaultdict(list)
        for event in events:
            of_kind[event["kind"]].append(event)
        self.transactions = sorted(of_kind["transaction"], key=lambda t: t["began"])
        self.outcomes, self.cuts, self.finals = of_kind["outcome"], of_kind["cut"], of_kind["final"]
        self.majorities, self.shortages = of_kind["majority"], of_kind["shortage"]
        self.calms = of_kind["calm"]
        self.in_default_mode = [t for t in self.transactions if t["consistency"] == "default"]
        self.snapshots = with_snapshots(self.transactions)
        self.writes = [t for t in self.transactions if t["keys"]]
        self.acknowledged = [t for t in self.writes if t["answer"] == "ok"]
        # Only these show progress, so that the default mode cannot cover for the others.
        self.progress = [t for t in self.acknowledged if t["consistency"] != "default"]
        self.answering = [final for final in self.finals if "receipts" in final]
        self.receipts = self.answering[0]["receipts"] if self.answering else []
        self.committed = defaultdict(dict)
        for writer, key, version in self.receipts:
            self.committed[writer][key] = version
        self.jobs = [t for t in self.writes if t["act"] == "rewrite"]
        self.sales = [t for t in self.transactions if "booking" in t]
        rows = self.answering[0]["bookings"] if self.answering else []
        self.bookings = {row[0]: Booking(*row[1:]) for row in rows}
        self.entrants = [t for t in self.transactions if "entries" in t]
        self.entries = self.answering[0]["entries"] if self.answering else []
        self.locks_left = of_kind["locks"]
        self.moved = [t for t in self.transactions if "balance the load" in (t.get("error") or "")]


def with_snapshots(transactions):
    return [t for t in transactions if "saw" in t]


def versions(transaction):
    return [version for version, _ in transaction["saw"]]


def wrote(transaction):
    if "raised" in transaction:
        return dict(transaction["raised"])
    return {key: transaction["saw"][key][0] + 1 for key in transaction["keys"]}


def learned(transaction):
    """The versions that its client knows to be committed once it is over."""
    own = wrote(transaction) if transaction["answer"] == "ok" else {}
    seen = versions(transaction) if "saw" in transaction else []
    return dict(enumerate(seen)) | own


def missed(readers, teachers):
    """Yields each reader that saw less than a teacher which had ended before it began."""
    teachers = sorted(teachers, key=lambda t: t["ended"], reverse=True)
    known = {}
    for reader in readers:
        while teachers and teachers[-1]["ended"] < reader["began"]:
            teacher = teachers.pop()
            for key, version in learned(teacher).items():
                known[key] = max(known.get(key, (0, 0)), (version, teacher["id"]))
        seen = versions(reader)
        for key, (version, teacher) in known.items():
            if seen[key] < version:
                yield (
                    f"{reader['id']} on member {reader['member']} saw version {seen[key]} of "
                    f"register {key}, after {teacher} had ended with version {version}"
                )
                break


def grouped(transactions, field):
    groups = defaultdict(list)
    for transaction in transactions:
        groups[transaction[field]].append(transaction)
    return groups.values()


def acknowledged_commits_survive(record):
    for final in record.answering:
        held = set(map(tuple, final["receipts"]))
        for t in record.acknowledged:
            if any((t["id"], key, wrote(t).get(key)) not in held for key in t["keys"]):
                yield f"member {final['member']} lacks {t['id']}"


def no_two_writers_of_a_version(record):
    writers = defaultdict(set)
    for writer, key, version in record.receipts:
        writers[key, version].add(writer)
    for t in record.acknowledged:
        for key, version in wrote(t).items():
            writers[key, version].add(t["id"])
    for (key, version), ids in writers.items():
        if len(ids) > 1:
            yield f"{sorted(ids)} all wrote version {version} of register {key}"


def aborts_leave_no_trace(record):
    possible = {
        t["id"]: t["keys"]
        for t in record.writes
        if t.get("sent_commit") and t["answer"] not in CERTAINLY_NOT_COMMITTED
    }
    for writer, keys in record.committed.items():
        if possible.get(writer) != sorted(keys):
            yield f"{writer} left receipts for {sorted(keys)}, and should not have"


def snapshots_fit_one_order(record):
    ordered = sorted(record.snapshots, key=lambda t: sum(versions(t)))
    for earlier, later in zip(ordered, ordered[1:]):
        if any(a > b for a, b in zip(versions(earlier), versions(later))):
            yield f"{earlier['id']} and {later['id']} each saw a commit that the other did not"


def commits_appear_whole(record):
    for t in record.snapshots:
        seen = versions(t)
        for writer in {writer for _, writer in t["saw"]}:
            if any(seen[key] < v for key, v in record.committed.get(writer, {}).items()):
                yield f"{t['id']} saw only part of {writer}"


def members_end_identical(record):
    counts = Counter(key for _, key, _ in record.receipts)
    for final in record.answering:
        if (final["saw"], final["receipts"]) != (record.answering[0]["saw"], record.receipts):
            yield f"member {final['member']} differs from member {record.answering[0]['member']}"
        if any(counts[key] != version for key, version in enumerate(versions(final))):
            yield f"the registers of member {final['member']} do not match the receipts"


def synchronized_reads_are_current(record):
    readers = [t for t in record.snapshots if t["consistency"] == "synchronized"]
    return missed(readers, record.acknowledged)


def default_reads_are_current(record):
    return missed(with_snapshots(record.in_default_mode), record.acknowledged)


def no_rival_fails_a_default_commit(record):
    """A fault may, and so may a machine that is too busy, whose errors name no rival."""
    for t in record.in_default_mode:
        if t.get("at_commit") and t["answer"] == "40001" and "concurrent" in t["error"]:
            if any(calm["from"] < t["began"] and t["ended"] < calm["to"] for calm in record.calms):
                yield f"{t['id']} on member {t['member']} ({t['act']}) got {t['error']}"


def reads_show_only_commits(record):
    began = {t["id"]: t["began"] for t in record.writes}
    for t in record.snapshots:
        for key, (version, writer) in enumerate(t["saw"]):
            is_committed = record.committed.get(writer, {}).get(key) == version
            if version and not (is_committed and began.get(writer, t["ended"]) < t["ended"]):
                yield f"{t['id']} saw version {version} of register {key} from {writer}"


def connections_never_go_back(record):
    for transactions in grouped(record.transactions, "connection"):
        yield from missed(with_snapshots(transactions), transactions)


def members_show_what_they_acknowledged(record):
    for transactions in grouped(record.transactions, "member"):
        acknowledged = [t for t in transactions if t["keys"] and t["answer"] == "ok"]
        yield from missed(with_snapshots(transactions), acknowledged)


def a_minority_refuses(record):
    for cut in record.cuts:
        for t in record.transactions:
            is_inside = cut["from"] < t["began"] and t["ended"] < cut["to"]
            needs_majority = t["keys"] or "booking" in t or t["consistency"] in ("synchronized", "default")
            needs_majority = needs_majority or t.get("entries") or "lasts" in t
            if is_inside and needs_majority and t["member"] in cut["members"] and t["answer"] == "ok":
                yield f"member {t['member']} served {t['id']} while it was cut off"


def commits_need_a_majority_of_databases(record):
    """Reads may go on, since a majority has the log."""
    for span in record.shortages:
        for t in record.transactions:
            is_write = t["keys"] or "booking" in t or t["act"] == "book_apart"
            is_acknowledged = "confirmed" in t or is_write and t["answer"] == "ok"
            if is_acknowledged and span["from"] < t["began"] and t["ended"] < span["to"]:
                yield f"member {t['member']} committed {t['id']} while too few had a database"


def new_connections_are_current(record):
    """A member that has just come back, with whatever disk, has no other kind of connection."""
    readers = [t for t in record.snapshots if t["first"] and t["consistency"] == "auto"]
    return missed(readers, record.acknowledged)


def clients_never_go_back(record):
    promised = [t for t in record.transactions if t["consistency"] != "local"]
    for transactions in grouped(promised, "client"):
        yield from missed(with_snapshots(transactions), transactions)


def prepared_joins_are_right(record):
    for t in record.snapshots:
        if "joined" in t:
            if t["joined"] != [v if v and v % 2 == t["parity"] else -1 for v in versions(t)]:
                yield f"{t['id']} on member {t['member']} joined the wrong receipts"


def schema_is_as_new_as_rows(record):
    """It may be newer, since PostgreSQL reads its catalog outside the snapshot."""
    for t in record.snapshots:
        if "edition" in t and t["edition"] < versions(t)[-1]:
            yield f"{t['id']} ran edition {t['edition']} on the rows of {versions(t)[-1]}"


def outcomes_are_true(record):
    for outcome in record.outcomes:
        truth = "committed" if outcome["id"] in record.committed else "aborted"
        if outcome["answer"] not in (truth, "unknown"):
            yield f"{outcome['id']} was said to be {outcome['answer']}, and is {truth}"


def errors_are_documented(record):
    for t in record.transactions:
        if t["answer"] in ONLY_FOR:
            is_documented = t["act"] in ONLY_FOR[t["answer"]]
        else:
            is_documented = t["answer"] in {"ok"} | CERTAINLY_NOT_COMMITTED | MAYBE_COMMITTED
        if not is_documented:
            yield f"{t['id']} on member {t['member']} got {t['answer']}: {t.get('error')}"


def surveys(record):
    """Yields each look at a table of jobs.py, with the registers of the same snapshot."""
    for t in record.snapshots:
        if "survey" in t:
            yield f"{t['id']} on member {t['member']}", t["survey"], versions(t)
    for final in record.answering:
        for survey in final["surveys"]:
            yield f"member {final['member']} at the end", survey, versions(final)


def jobs_appear_whole(record):
    for who, survey, seen in surveys(record):
        version = seen[survey["rewrites_key"]]
        found = [survey[field] for field in ("rows", "oldest", "newest")]
        if found != [survey["size"], version, version]:
            yield f"{who} saw {survey} at version {version}"


def columns_come_with_their_rows(record):
    for who, survey, seen in surveys(record):
        if survey["table"] == "reshaped" and survey["columns"] != [seen[survey["rewrites_key"]]]:
            yield f"{who} saw columns {survey['columns']} at version {seen[survey['rewrites_key']]}"


def jobs_overwrite_no_commit(record):
    for who, survey, seen in surveys(record):
        if survey["nudges"] != seen[survey["nudges_key"]]:
            yield f"{who} saw {survey} after {seen[survey['nudges_key']]} nudges"


def seconds_without(record):
    """For each member, the seconds in which it committed nothing, and the group was at work.

    A reservation can keep everybody off the registers, so a majority that sells berths counts too.
    """
    serving = defaultdict(set)
    for t in record.transactions:
        if t["answer"] == "ok" and (t["keys"] or t["act"] == "book_apart"):
            serving[int(t["ended"])].add(t["member"])
    at_work = {int(t["ended"]) for t in record.acknowledged}
    at_work |= {s for s, members in serving.items() if 2 * len(members) > len(record.finals)}
    return {f["member"]: {s for s in at_work if f["member"] not in serving[s]} for f in record.finals}


def orphans(record):
    """Yields each job that got no verdict, and for how long its table then took no write.

    Only the seconds without its origin count.
    """
    without = seconds_without(record)
    writes = {"register": record.acknowledged}
    for job in record.writes:
        if job["act"] in JOB_ACTS and "sent_commit" in job and job["answer"] in MAYBE_COMMITTED:
            table, start = job.get("table", "register"), job["sent_commit"]
            if table not in writes:
                writes[table] = [t for t in record.acknowledged if t.get("table") == table]
            end = min((t["ended"] for t in writes[table] if t["began"] > start), default=math.inf)
            yield job, sum(int(start) <= s and s + 1 <= end for s in without[job["member"]])


def orphaned_jobs_free_their_tables(record):
    for job, seconds in orphans(record):
        if seconds > ORPHAN_SECONDS_MAX:
            yield f"{job['id']} kept its table for {seconds} s after it lost its origin"


def nothing_holds_up_a_whole_group(record):
    """Counts the seconds between two writes of the registers in which every member sold berths."""
    selling = defaultdict(set)
    for t in record.transactions:
        if t["act"] == "book_apart" and t["answer"] == "ok":
            selling[int(t["ended"])].add(t["member"])
    times = sorted(int(t["ended"]) for t in [*record.acknowledged, record.transactions[-1]])
    for start, end in zip(times, times[1:]):
        seconds = sum(len(selling[s]) == len(record.finals) for s in range(start + 1, end))
        if seconds > ORPHAN_SECONDS_MAX:
            yield f"after {start}, the registers took no write for {seconds} s without a fault"


def tables_end_identical(record):
    for final in record.answering:
        for table, digest in final["digests"].items():
            if digest != record.answering[0]["digests"][table]:
                yield f"{table} differs on member {final['member']}"
        if final["entries"] != record.entries:
            yield f"entry differs on member {final['member']}"


def no_leg_is_sold_twice(record):
    ordered = sorted(record.bookings.values())
    for a, b in zip(ordered, ordered[1:]):
        if a.seat == b.seat and b.first < a.end:
            yield f"{a} overlaps {b}"


def bookings_match_their_answers(record):
    """Each booking's end and count of touches lie between what was acknowledged and what may be."""
    sales_of = {sales[0]["booking"]: sales for sales in grouped(record.sales, "booking")}
    for id in sales_of.keys() | record.bookings.keys():
        sales, booking = sales_of.get(id, []), record.bookings.get(id)
        sure = [t for t in sales if t["answer"] == "ok"]
        possible = sure + [t for t in sales if t["answer"] in MAYBE_COMMITTED]
        if booking is None:
            if sure:
                yield f"booking {id} has vanished"
            continue
        least, most = (sum(t["act"] == "touch" for t in ts) for ts in (sure, possible))
        is_right = (
            any(t["id"] == id for t in possible)
            and least <= booking.touches <= most
            and all(t["legs"][1] <= booking.end for t in sure)
            and any([booking.first, booking.end] == t["legs"] for t in possible)
        )
        if not is_right:
            yield f"booking {id} ended as {booking}, which its clients' answers rule out"


def refused_legs_were_taken(record):
    """Bookings only grow, so whatever was in the way is still there."""
    on_seat = defaultdict(dict)
    for id, booking in record.bookings.items():
        on_seat[booking.seat][id] = booking
    for t in record.sales:
        first, end = t["legs"]
        others = [b for id, b in on_seat[t["seat"]].items() if id != t["booking"]]
        if t["answer"] == "23P01" and not any(b.first < end and first < b.end for b in others):
            yield f"{t['id']} was refused legs {t['legs']} of seat {t['seat']}, which are free"


def legs_apart_do_not_conflict(record):
    """They may lose to a schema change or a restart, but never to a writer of their table."""
    for t in record.transactions:
        if t["act"] == "book_apart" and t["answer"] == "40001" and "berth" in t["error"]:
            yield f"{t['id']} on member {t['member']} got {t['error']}"


def series(record):
    """The entries of each series that is counted, as numbers with their writers, in order."""
    entries = defaultdict(list)
    for id, key, number in record.entries:
        if key >= 0:
            entries[key].append((number, id))
    return {key: sorted(numbers) for key, numbers in entries.items()}


def miscounts(record, keys):
    for key in keys:
        entries = [(0, None), *series(record).get(key, [])]
        for (a, first), (b, second) in zip(entries, entries[1:]):
            if b != a + 1:
                yield f"in series {key}, {first} wrote {a} and {second} wrote {b}"


def one_holder_commits_at_a_time(record):
    return miscounts(record, LOCKED_SERIES)


def no_increment_is_lost(record):
    return miscounts(record, RAISED_SERIES)


def entries_match_their_answers(record):
    held = defaultdict(dict)
    for id, key, number in record.entries:
        held[id][key] = number
    for t in record.entrants:
        found = held.pop(t["id"], {})
        if "confirmed" in t:
            is_right = found == dict(t["entries"])
        elif t.get("sent_commit") and t["answer"] in MAYBE_COMMITTED:
            is_right = not found or found.keys() == dict(t["entries"]).keys()
        else:
            is_right = not found
        if not is_right:
            yield f"{t['id']} on member {t['member']} got {t['answer']}, and left {found}"
    for id in held:
        yield f"nobody sent the entries of {id}"


def statements_are_current(record):
    confirmed = [t for t in record.entrants if "confirmed" in t]
    confirmed.sort(key=lambda t: t["confirmed"], reverse=True)
    known = Counter()
    for t in sorted((t for t in record.transactions if "lasts" in t), key=lambda t: t["asked"]):
        while confirmed and confirmed[-1]["confirmed"] < t["asked"]:
            known |= Counter(dict(confirmed.pop()["entries"]))
        if any(last < known[key] for key, last in enumerate(t["lasts"])):
            yield f"{t['id']} on member {t['member']} saw {t['lasts']} after {dict(known)}"


def sessions_move_between_transactions(record):
    """Nor is one moved that holds a session's lock."""
    for t in record.moved:
        if t.get("step"):
            yield f"{t['id']} on member {t['member']} was closed after its first statement"


def no_lock_outlives_its_client(record):
    for count in record.locks_left:
        if count["held"] != 0:
            yield f"{count['held']} locks were held after all clients had gone"


def a_trusted_majority_commits(record):
    for span in record.majorities:
        if not any(span["from"] < t["began"] and t["ended"] < span["to"] for t in record.progress):
            yield f"nothing was committed from {span['from']} to {span['to']}"


def every_kind_of_job_committed(record):
    for table in {survey["table"] for _, survey, _ in surveys(record)}:
        if not any(t["table"] == table and t["answer"] == "ok" for t in record.jobs):
            yield f"{table} was never rewritten"


def every_member_served(record):
    """Or a group that did nothing would pass."""
    if not record.finals:
        yield "the record has no end"
    served = {t["member"] for t in record.progress}
    for final in record.finals:
        if "receipts" not in final or final["member"] not in served:
            yield f"member {final['member']} committed nothing, or did not answer at the end"


def every_act_succeeded(record):
    others = [t for t in record.transactions if t["consistency"] != "default"]
    for transactions in [*grouped(others, "act"), *grouped(record.in_default_mode, "act")]:
        if all(t["answer"] != "ok" for t in transactions):
            yield f"{transactions[0]['act']} never did"


CHECKS = {
    acknowledged_commits_survive: "promise 1",
    commits_need_a_majority_of_databases: "promise 1",
    no_two_writers_of_a_version: "promise 2",
    aborts_leave_no_trace: "promise 2",
    no_rival_fails_a_default_commit: "promise 2",
    snapshots_fit_one_order: "promise 3",
    commits_appear_whole: "promise 3",
    members_end_identical: "promise 3",
    synchronized_reads_are_current: "promise 4",
    default_reads_are_current: "promise 4",
    reads_show_only_commits: "promise 4",
    connections_never_go_back: "promise 4",
    a_minority_refuses: "promise 5",
    new_connections_are_current: "promise 6",
    clients_never_go_back: "promise 7",
    members_show_what_they_acknowledged: "interface",
    prepared_joins_are_right: "interface",
    schema_is_as_new_as_rows: "interface",
    outcomes_are_true: "interface",
    errors_are_documented: "interface",
    jobs_appear_whole: "jobs",
    columns_come_with_their_rows: "jobs",
    jobs_overwrite_no_commit: "jobs",
    orphaned_jobs_free_their_tables: "jobs",
    nothing_holds_up_a_whole_group: "jobs",
    tables_end_identical: "promise 3",
    no_leg_is_sold_twice: "seats",
    bookings_match_their_answers: "seats",
    refused_legs_were_taken: "seats",
    legs_apart_do_not_conflict: "seats",
    one_holder_commits_at_a_time: "promise 8",
    no_increment_is_lost: "promise 8",
    entries_match_their_answers: "interface",
    statements_are_current: "promise 8",
    sessions_move_between_transactions: "interface",
    no_lock_outlives_its_client: "progress",
    a_trusted_majority_commits: "progress",
    every_kind_of_job_committed: "progress",
    every_member_served: "progress",
    every_act_succeeded: "progress",
}


def pauses(record, commits):
    """The times without any of these commits, as `start+length` in seconds."""
    start, end = record.transactions[0]["began"], record.transactions[-1]["began"]
    times = sorted([start, end] + [t["ended"] for t in commits])
    long = [(a, b) for a, b in zip(times, times[1:]) if b - a >= PAUSE_SECONDS_MIN]
    return " ".join(f"{a - start:.1f}+{b - a:.1f}" for a, b in long) or "none"


def report(record):
    """Prints the verdicts, and returns whether all are good."""
    print(f"{len(record.transactions)} transactions from {record.transactions[0]['began']:.1f}")
    print("writes:", dict(Counter(t["answer"] for t in record.writes)))
    print("succeeded:", dict(Counter(t["act"] for t in record.transactions if t["answer"] == "ok")))
    print("sales:", dict(Counter(t["answer"] for t in record.sales)))
    for entrants in grouped(record.entrants, "act"):
        print(f"{entrants[0]['act']}:", dict(Counter(t["answer"] for t in entrants)))
    print(f"sessions closed to balance the load: {len(record.moved)}")
    for jobs in grouped(record.jobs, "table"):
        print(f"jobs on {jobs[0]['table']}:", dict(Counter(t["answer"] for t in jobs)))
    waits = Counter(seconds for _, seconds in orphans(record))
    print("jobs without a verdict, by the seconds until their table was free:", dict(waits))
    print("outcomes:", dict(Counter(outcome["answer"] for outcome in record.outcomes)))
    print(f"cuts: {len(record.cuts)}")
    print("pauses of the group:", pauses(record, record.acknowledged))
    for commits in sorted(grouped(record.acknowledged, "member"), key=lambda c: c[0]["member"]):
        print(f"pauses of member {commits[0]['member']}:", pauses(record, commits))
    is_good = True
    for check, promise in CHECKS.items():
        violations = list(check(record))
        verdict = f"BROKEN {len(violations)} times" if violations else "ok"
        print(f"{promise:9}  {check.__name__.replace('_', ' ')}: {verdict}")
        for violation in violations[:3]:
            print(f"    {violation}")
        is_good &= not violations
    return is_good


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


def cut(text):
    members, start, end = text.split(":")
    members = [int(member) for member in members.split(",")]
    return {"kind": "cut", "members": members, "from": float(start), "to": float(end)}


def majority(text):
    start, end = text.split(":")
    return {"kind": "majority", "from": float(start), "to": float(end)}


def shortage(text):
    return majority(text) | {"kind": "shortage"}


def calm(text):
    return majority(text) | {"kind": "calm"}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record")
    parser.add_argument(
        "--cut", type=cut, action="append", default=[], metavar="ID,ID:FROM:TO",
        help="these members had no majority between these Unix times; they count as in --urls",
    )
    parser.add_argument(
        "--majority", type=majority, action="append", default=[], metavar="FROM:TO",
        help="a majority was up and above suspicion between these Unix times, so it must commit",
    )
    parser.add_argument(
        "--shortage", type=shortage, action="append", default=[], metavar="FROM:TO",
        help="no majority with a database was up between these Unix times, so nothing may commit",
    )
    parser.add_argument(
        "--calm", type=calm, action="append", default=[], metavar="FROM:TO",
        help="all members were online and no fault was in force between these Unix times",
    )
    arguments = parser.parse_args()
    events = load(arguments.record) + arguments.cut + arguments.majority + arguments.shortage + arguments.calm
    sys.exit(0 if report(Record(events)) else 1)


if __name__ == "__main__":
    main()
