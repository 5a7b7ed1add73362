#!/usr/bin/python3
"""Shows that check.py can fail: plants one lie at a time in a good record.

Exits with 1 unless the check that is meant to notice each lie does.
"""

import argparse
import gc
import multiprocessing
import sys

import check


def stale(record, **wanted):
    """Gives the last read of the wanted kind the first snapshot of the run."""
    reads = [t for t in record.snapshots if not t["keys"] and wanted.items() <= t.items()]
    reads[-1]["saw"] = record.snapshots[0]["saw"]


def read_the_past_by_default(record):
    """A record with locking on has no such client, so this adds its read."""
    read = next(t for t in reversed(record.snapshots) if not t["keys"])
    return {**read, "id": -1, "consistency": "default", "saw": record.snapshots[0]["saw"]}


def fail_a_default_commit(record):
    write = record.acknowledged[0]
    write.update(consistency="default", answer="40001", at_commit=True, error="concurrent update")
    return {"kind": "calm", "from": write["began"] - 1, "to": write["ended"] + 1}


def lose_a_commit(record):
    lost = record.acknowledged[-1]["id"]
    for final in record.finals:
        final["receipts"] = [receipt for receipt in final["receipts"] if receipt[0] != lost]


def let_a_rival_win_too(record):
    return {**record.acknowledged[0], "id": -1}


def call_a_commit_aborted(record):
    record.acknowledged[0]["answer"] = "40001"


def fork(record):
    newest = max(record.snapshots, key=lambda t: sum(check.versions(t)))
    record.snapshots[0]["saw"][0] = newest["saw"][0]


def tear_a_commit(record):
    write = next(t for t in record.acknowledged if len(t["keys"]) == 2 and "saw" in t)
    key = write["keys"][0]
    write["saw"][key] = [check.wrote(write)[key], write["id"]]


def diverge(record):
    record.finals[-1]["receipts"][0][2] += 1


def show_an_abort(record):
    loser = next(t for t in record.writes if t["answer"] == "40001")
    record.snapshots[-1]["saw"][0][1] = loser["id"]


def cut_a_member_that_wrote(record):
    write = record.acknowledged[0]
    window = {"from": write["began"] - 1, "to": write["ended"] + 1}
    return {"kind": "cut", "members": [write["member"]], **window}


def commit_in_a_shortage(record):
    return cut_a_member_that_wrote(record) | {"kind": "shortage"}


def last_prepared(record):
    return [t for t in record.snapshots if "joined" in t][-1]


def use_the_last_parameter(record):
    last_prepared(record)["parity"] ^= 1


def run_an_old_function(record):
    read = last_prepared(record)
    read["edition"] = check.versions(read)[-1] - 1


def starve_schema_changes(record):
    for t in record.writes:
        if t["act"] == "change_schema":
            t["answer"] = "40001"


def deny_a_commit(record):
    return {"kind": "outcome", "id": record.acknowledged[0]["id"], "answer": "aborted"}


def fail_oddly(record):
    record.transactions[0]["answer"] = "XX000"


def stay_down(record):
    del record.finals[-1]["receipts"]


def survey_of(record, table):
    return [survey for _, survey, _ in check.surveys(record) if survey["table"] == table][0]


def show_half_a_job(record):
    survey_of(record, "huge")["oldest"] -= 1


def add_a_column_early(record):
    survey_of(record, "reshaped")["columns"][0] += 1


def overwrite_a_nudge(record):
    survey_of(record, "tall")["nudges"] -= 1


def keep_a_reservation(record):
    """The first job's origin dies, and nobody writes its table again."""
    job = next(t for t in record.jobs if "sent_commit" in t)
    for t in record.transactions:
        if t["member"] == job["member"] or t.get("table") == job["table"]:
            t["answer"] = "40001"
    job["answer"] = "closed"


def deadlock_for_good(record):
    for t in record.acknowledged[1:]:
        t["answer"] = "silent"


def change_a_row_on_one_member(record):
    record.finals[-1]["digests"]["wide"] = "0"


def sell_a_leg_twice(record):
    rows = record.finals[0]["bookings"]
    rows.append([-1, *rows[0][1:]])


def lose_a_touch(record):
    touch = next(t for t in record.sales if t["act"] == "touch" and t["answer"] == "ok")
    next(row for row in record.finals[0]["bookings"] if row[0] == touch["booking"])[-1] = 0


def refuse_free_legs(record):
    next(t for t in record.sales if t["act"] == "book" and t["answer"] == "ok")["answer"] = "23P01"


def ignore_the_legs(record):
    sale = next(t for t in record.transactions if t["act"] == "book_apart")
    sale.update(answer="40001", error='DETAIL: table "berth"')


def idle_with_a_majority(record):
    start = record.transactions[0]["began"]
    return {"kind": "majority", "from": start - 10, "to": start}


def starve_large_jobs(record):
    for t in record.jobs:
        if t["table"] == "huge":
            t["answer"] = "40001"


def repeat_a_number(record, keys):
    entries = record.finals[0]["entries"]
    next(entry for entry in entries if entry[1] in keys and entry[2] == 2)[2] = 1


def run_what_was_turned_away(record):
    write = next(t for t in record.entrants if "confirmed" in t)
    del write["confirmed"]
    write["answer"] = "57P01"


def keep_the_first_snapshot(record):
    return {**record.transactions[-1], "asked": record.transactions[-1]["ended"], "lasts": [0]}


def close_at_commit(record):
    write = next(t for t in record.entrants if t.get("step"))
    write.update(answer="57P01", error="terminating connection to balance the load")


def leak_a_lock(record):
    record.locks_left[0]["held"] = 1


LIES = {
    check.acknowledged_commits_survive: lose_a_commit,
    check.commits_need_a_majority_of_databases: commit_in_a_shortage,
    check.no_two_writers_of_a_version: let_a_rival_win_too,
    check.aborts_leave_no_trace: call_a_commit_aborted,
    check.snapshots_fit_one_order: fork,
    check.commits_appear_whole: tear_a_commit,
    check.members_end_identical: diverge,
    check.synchronized_reads_are_current: lambda r: stale(r, consistency="synchronized"),
    check.default_reads_are_current: read_the_past_by_default,
    check.no_rival_fails_a_default_commit: fail_a_default_commit,
    check.reads_show_only_commits: show_an_abort,
    check.connections_never_go_back: lambda r: stale(r, consistency="local", first=False),
    check.a_minority_refuses: cut_a_member_that_wrote,
    check.new_connections_are_current: lambda r: stale(r, consistency="auto", first=True),
    check.clients_never_go_back: lambda r: stale(r, consistency="auto", first=True),
    check.members_show_what_they_acknowledged: lambda r: stale(r, consistency="local"),
    check.prepared_joins_are_right: use_the_last_parameter,
    check.schema_is_as_new_as_rows: run_an_old_function,
    check.outcomes_are_true: deny_a_commit,
    check.errors_are_documented: fail_oddly,
    check.jobs_appear_whole: show_half_a_job,
    check.columns_come_with_their_rows: add_a_column_early,
    check.jobs_overwrite_no_commit: overwrite_a_nudge,
    check.orphaned_jobs_free_their_tables: keep_a_reservation,
    check.nothing_holds_up_a_whole_group: deadlock_for_good,
    check.tables_end_identical: change_a_row_on_one_member,
    check.no_leg_is_sold_twice: sell_a_leg_twice,
    check.bookings_match_their_answers: lose_a_touch,
    check.refused_legs_were_taken: refuse_free_legs,
    check.legs_apart_do_not_conflict: ignore_the_legs,
    check.one_holder_commits_at_a_time: lambda r: repeat_a_number(r, check.LOCKED_SERIES),
    check.no_increment_is_lost: lambda r: repeat_a_number(r, check.RAISED_SERIES),
    check.entries_match_their_answers: run_what_was_turned_away,
    check.statements_are_current: keep_the_first_snapshot,
    check.sessions_move_between_transactions: close_at_commit,
    check.no_lock_outlives_its_client: leak_a_lock,
    check.a_trusted_majority_commits: idle_with_a_majority,
    check.every_kind_of_job_committed: starve_large_jobs,
    check.every_member_served: stay_down,
    check.every_act_succeeded: starve_schema_changes,
}


def lie(verdict, events, honest):
    """Exits with 0 if the check notices its lie, which changes events or returns one to add."""
    if added := LIES[verdict](honest):
        events.append(added)
    sys.exit(0 if any(verdict(check.Record(events))) else 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", help="one that check.py passes")
    # Collecting would touch, and so copy, the whole record in every child.
    gc.disable()
    events = check.load(parser.parse_args().record)
    honest = check.Record(events)
    unnoticed = []
    for verdict in check.CHECKS:
        assert not any(verdict(honest)), "the record is bad already"
        # A child has its own copy of the record to spoil.
        child = multiprocessing.get_context("fork").Process(target=lie, args=(verdict, events, honest))
        child.start()
        child.join()
        if child.exitcode != 0:
            unnoticed.append(verdict.__name__)
    print(f"{len(check.CHECKS)} lies planted; unnoticed by: {', '.join(unnoticed) or 'none'}")
    sys.exit(1 if unnoticed else 0)


if __name__ == "__main__":
    main()
