"""A group from `interlock dev`, and what is done to it. Each fault returns what the record should say of it."""

import contextlib
import json
import os
import random
import select
import signal
import subprocess
import time
import tomllib
import urllib.request

from connection import Connection, Failed, now

# Well past the 5 s after which members relay, and the 15 s after which an applier counts as hung.
CUT_SECONDS, HANG_SECONDS_MAX = 25, 60
RECOVERY_SECONDS_MAX = 120
REWRITERS = "SELECT pid FROM pg_stat_progress_cluster WHERE phase ~ 'heap' AND heap_tuples_written > 5000"


def wait_until(condition, seconds, pause=0.2):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        time.sleep(pause)
    return result


class Group:
    def __init__(self, interlock, directory):
        self.interlock, self.directory = interlock, directory

    def dev(self, *arguments):
        command = [self.interlock, "dev", *map(str, arguments), "--dir", self.directory]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def up(self, size):
        self.dev("up", "--members", size, "--small", "--port", 0)
        self.members = {member["id"]: member for member in self.status()}
        self.urls = {id: member["url"] for id, member in self.members.items()}

    def status(self):
        return json.loads(self.dev("status", "--json"))

    def home(self, member):
        return self.directory / "g1" / f"m{member}"

    def leader(self):
        return next((member["id"] for member in self.status() if member["leader"]), 1)

    def recover(self):
        return wait_until(lambda: all(it["state"] == "online" for it in self.status()), RECOVERY_SECONDS_MAX, 0.5)

    def block(self, member, others):
        """`dev partition` cannot cut a single link, so this makes the call that it would."""
        settings = tomllib.loads((self.home(member) / "interlock.toml").read_text())
        token = (self.home(member) / settings["http"]["admin_token_file"]).read_text().strip()
        call = json.dumps({"call": "block", "members": others}).encode()
        request = urllib.request.Request(self.members[member]["http"] + "/admin", call, {"Authorization": f"Bearer {token}"})
        urllib.request.urlopen(request, timeout=30).close()


def several_cuts(group, shared):
    """Every member loses a link, so that no leader reaches all."""
    ids = random.sample(list(group.members), len(group.members))
    links = [{ids[at], ids[(at + 1) % len(ids)]} for at in range(0, len(ids), 2)]
    for member in ids:
        group.block(member, [other for other in ids if {member, other} in links])
    time.sleep(CUT_SECONDS)
    facts = {"links": [sorted(link) for link in links], "must_sell": ids, "during": [now() - 12, now()]}
    for member in ids:
        group.block(member, [])
    return facts


def frozen_appliers(group, shared):
    """Nobody wakes them until their member has had its time to get rid of them."""
    member, appliers = random.choice(list(group.members)), []
    sql = "SELECT pid FROM pg_stat_activity WHERE application_name = 'interlock replicator'"
    try:
        pids = Connection(group.urls[member], "local").numbers(sql, 10)
    except Failed:
        return {"skipped": True}
    for [pid] in pids:
        with contextlib.suppress(ProcessLookupError):
            appliers.append(os.pidfd_open(pid))
            signal.pidfd_send_signal(appliers[-1], signal.SIGSTOP)
    began = now()
    have_ended = wait_until(lambda: len(select.select(appliers, [], [], 0)[0]) == len(appliers), HANG_SECONDS_MAX)
    for applier in appliers:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(applier, signal.SIGCONT)
        os.close(applier)
    others = [id for id in group.members if id != member]
    return {
        "member": member, "frozen": len(appliers), "have_ended": have_ended,
        "must_sell": others, "during": [began + 2, max(now(), began + 14)],
    }


def kill_the_rewriter(group, shared):
    """Kills a backend that is writing its table's new file, and returns its member. `dev kill` would come too late."""
    if member := shared.rewriter:
        with contextlib.suppress(Failed, ProcessLookupError):
            connection = Connection(group.urls[member], "local")
            while shared.rewriter == member:
                for [pid] in connection.numbers(REWRITERS):
                    os.kill(pid, signal.SIGKILL)
                    return member


def kill_in_a_rewrite(group, shared, everybody=False):
    rewriter = wait_until(lambda: kill_the_rewriter(group, shared), 30, 0.002)
    member, was_rewriting = rewriter or 1, bool(rewriter)
    victims = [member, *(id for id in group.members if everybody and id != member)]
    reboot = random.choice([[], ["--reboot"]])
    for victim in victims:
        group.dev("kill", victim, *reboot)
    for victim in victims:
        group.dev("start", victim)
    return {"members": victims, "was_rewriting": was_rewriting}


def kill_all_in_a_rewrite(group, shared):
    return kill_in_a_rewrite(group, shared, everybody=True)


def for_a_while(group, member, cause, cure):
    group.dev(cause, member)
    time.sleep(random.uniform(0.5, 4))
    group.dev(*cure)
    return {"member": member}


def kill_the_leader(group, shared):
    leader = group.leader()
    return for_a_while(group, leader, "kill", ["start", leader])


def freeze(group, shared):
    member = random.choice([group.leader(), *group.members])
    return for_a_while(group, member, "pause", ["resume", member])


def cut_off(group, shared):
    return for_a_while(group, random.choice([group.leader(), *group.members]), "partition", ["heal"])


FAULTS = [
    several_cuts, frozen_appliers, kill_all_in_a_rewrite, kill_the_leader, cut_off,
    *[kill_in_a_rewrite] * 3, *[freeze] * 2,
]
