// Asks this member for /group once a second, and shows the answer. Names and reasons come from the
// database, so they are only ever set as text. The member puts LATENCY_BOUNDS_MICROS before this.
"use strict";

const POLL_MS = 1000;
const ANSWER_MS_MAX = 5000;
const KEPT_SECONDS = CHART_SPANS_SECONDS.at(-1);
const TABLES_SHOWN = 6;
const CONFLICT_CAUSES = ["conflict", "local_conflict", "preempted", "fenced", "snapshot_too_old"];

/** States not listed here will pass by themselves. */
const ASPECTS = { online: "clear", minority: "danger", stalled: "danger", stuck: "danger", stopped: "danger", silent: "danger" };

let samples = [];
let previous = { at: 0, members: [] };

const sum = (numbers) => numbers.reduce((total, number) => total + (number ?? 0), 0);
const fromTemplate = (id) => document.getElementById(id).content.firstElementChild.cloneNode(true);

/** Starts the charts with what the member remembers of the last minutes. */
async function recall() {
  const now = performance.now() / 1000;
  const answer = await fetch("history", { signal: AbortSignal.timeout(ANSWER_MS_MAX) });
  // A rate over less than a second would be noise.
  for (const { age, members } of await answer.json()) if (age > 1) record(now - age, members);
}

function record(at, members) {
  samples = [...samples.filter((old) => old.at >= at - KEPT_SECONDS), measure(at, members)];
  previous = { at, members };
}

async function poll() {
  const at = performance.now() / 1000;
  try {
    const answer = await fetch("group", { signal: AbortSignal.timeout(ANSWER_MS_MAX) });
    const members = await answer.json();
    record(at, members);
    show(members, samples.at(-1));
    document.body.classList.remove("stale");
  } catch (error) {
    console.error(error);
    document.body.classList.add("stale");
    setSignal(document.getElementById("verdict"), "danger", "This member does not answer");
  }
  setTimeout(poll, at * 1000 + POLL_MS - performance.now());
}

/** Turns the members' counters into rates since the last answer. */
function measure(at, members) {
  const changes = members.flatMap(({ id, status }) => {
    const before = previous.members.find((member) => member.id === id)?.status;
    // Counters start again with the process.
    return status && before?.pid === status.pid ? [{ id, now: status.gateway, before: before.gateway }] : [];
  });
  const growth = (counter, among = changes) => sum(among.map((c) => (counter(c.now) ?? 0) - (counter(c.before) ?? 0)));
  const rate = (counter, among = changes) => (among.length ? growth(counter, among) / (at - previous.at) : null);
  const buckets = [...LATENCY_BOUNDS_MICROS, Infinity].map((_, n) => growth((g) => g.latency.commit?.counts[n]));
  return {
    at,
    commits: rate((gateway) => gateway.commits),
    conflicts: rate((gateway) => sum(CONFLICT_CAUSES.map((cause) => gateway.aborts[cause]))),
    shed: rate((gateway) => gateway.aborts.shed),
    p50: quantileMs(buckets, 0.5),
    p99: quantileMs(buckets, 0.99),
    commitsOf: new Map(changes.map((change) => [change.id, rate((gateway) => gateway.commits, [change])])),
    lagOf: new Map(members.map(({ id, status }) => [id, status?.replication ? status.lag : null])),
  };
}

/** Interpolates within the bucket that holds the quantile, as Prometheus does. */
function quantileMs(buckets, quantile) {
  let rank = quantile * sum(buckets);
  for (const [n, count] of buckets.entries()) {
    if (count > 0 && rank <= count) {
      const low = LATENCY_BOUNDS_MICROS[n - 1] ?? 0;
      return (low + (((LATENCY_BOUNDS_MICROS[n] ?? low) - low) * rank) / count) / 1000;
    }
    rank -= count;
  }
  return null;
}

function show(members, sample) {
  const answers = members.flatMap(({ status }) => status ?? []);
  // A leader that was cut off may not know yet that it was deposed.
  const leader = answers.filter((status) => status.leader).sort((a, b) => b.term - a.term)[0];
  showVerdict(members.length, answers.filter((status) => status.state === "online").length, worstStall(answers));
  document.getElementById("members").replaceChildren(...members.map((m) => memberCard(m, leader, sample)));
  showConflicts(answers);

  const draw = (id, series) => drawChart(document.getElementById(id), samples, series);
  const field = (name) => ({ name, value: (sample) => sample[name] });
  draw("throughput", ["commits", "conflicts", "shed"].map(field));
  draw("latency", ["p50", "p99"].map(field));
  draw("lag", members.map(({ id }) => ({ name: `#${id}:`, value: (sample) => sample.lagOf.get(id) })));

  const { group, version, term } = leader ?? answers[0];
  document.getElementById("identity").textContent = `Interlock ${version} · group ${group.slice(0, 8)} · term ${term}`;
}

/** The longest stall on a member that takes writes. The others are not green anyway. */
function worstStall(answers) {
  const stalled = answers.filter(({ state, stall }) => state === "online" && stall);
  return stalled.map(({ id, stall }) => ({ id, ...stall })).sort((a, b) => b.seconds - a.seconds)[0];
}

function showVerdict(count, online, stall) {
  const [aspect, text] =
    stall ? ["danger", `Writes are stalled on member ${stall.id}: ${stall.detail}`]
    : online === 0 ? ["danger", "No member in reach takes writes"]
    : online < count ? ["caution", `${online} of ${count} members take writes`]
    : ["clear", count === 1 ? "The only member takes writes" : `All ${count} members take writes`];
  setSignal(document.getElementById("verdict"), aspect, text);
  document.title = `${stall ? "Stalled" : `${online}/${count}`} · Interlock`;
}

function setSignal(element, aspect, text) {
  element.dataset.aspect = aspect;
  const label = element.querySelector(".text");
  // A screen reader would announce even an unchanged text.
  if (label.textContent !== text) label.textContent = text;
}

function memberCard({ id, status }, leader, sample) {
  const card = fromTemplate("member");
  const set = (selector, text) => (card.querySelector(selector).textContent = text);
  const state = status?.state === "online" && status.stall ? "stalled" : (status?.state ?? "silent");
  setSignal(card.querySelector(".state"), ASPECTS[state] ?? "caution", state);
  set(".name", `Member ${id}`);
  const nonVoter = leader?.replicas.includes(id) ? "replica" : leader?.learners.includes(id) ? "learner" : "";
  set(".role", id === leader?.id ? "leader" : nonVoter);
  set(".commits", formatNumber(sample.commitsOf.get(id)));
  set(".clients", formatNumber(status?.gateway.clients));
  set(".applied", formatNumber(status?.replication?.applied));
  set(".lag", formatNumber(sample.lagOf.get(id)));

  const progress = status && (rejoinProgress(status) ?? jobProgress(status));
  Object.assign(card.querySelector("progress"), { hidden: !progress, value: progress?.share ?? 0 });
  set(".note", status ? progress?.text ?? memberNote(status) : "It is down, or out of this member's reach.");
  return card;
}

function memberNote(status) {
  if (status.reason) return status.reason;
  if (status.donating_to) return `Sending data to member ${status.donating_to}.`;
  if (status.replication?.paced) return "Pacing its writers for a slow majority.";
  return status.warning ?? "";
}

/** How far a member has come with the oldest schema change or large transaction that is open. */
function jobProgress({ id, state, replication }) {
  const [job, ...more] = replication?.jobs ?? [];
  if (!job || state !== "online") return null;
  const percent = job.votes[id] === "ready" ? 100 : job.progress[id];
  const stage = { ready: "ready", waiting_for_lock: "waiting for a reader", no_room: "no room on its disk" }[job.votes[id]];
  const others = more.length > 0 ? ` ${more.length} more are open.` : "";
  const text = `${job.label}, ${job.age.secs} s: ${stage ?? (percent ? `${percent}% done` : "working")}.${others}`;
  return { share: (percent ?? 0) / 100, text };
}

/** How far a member has come in fetching the database, or in working off its backlog. */
function rejoinProgress({ id, state, transfer, lag }) {
  const left = (seconds) => (seconds > 0 && seconds < Infinity ? `, about ${formatNumber(Math.ceil(seconds))} s left` : "");
  if (transfer) {
    const [done, total] = [transfer.bytes_done, transfer.bytes_total].map((bytes) => formatNumber(bytes / 2 ** 20));
    const text = `${done} of ${total} MB from member ${transfer.donor}${left(transfer.seconds_left)}.`;
    return { share: transfer.bytes_done / Math.max(transfer.bytes_total, 1), text };
  }
  if (lag === 0 || (state !== "recovering" && state !== "lagging")) return null;
  const worst = samples.reduce((a, b) => ((a.lagOf.get(id) ?? 0) > (b.lagOf.get(id) ?? 0) ? a : b));
  const gained = (worst.lagOf.get(id) ?? lag) - lag;
  const seconds = (lag * (samples.at(-1).at - worst.at)) / gained;
  return { share: gained / (gained + lag), text: `${formatNumber(lag)} transactions behind${left(seconds)}.` };
}

function showConflicts(answers) {
  const counts = new Map();
  for (const [table, count] of answers.flatMap((status) => Object.entries(status.gateway.conflicts_by_table))) {
    counts.set(table, (counts.get(table) ?? 0) + count);
  }
  const top = [...counts].sort((a, b) => b[1] - a[1]).slice(0, TABLES_SHOWN);
  const rows = top.map(([table, count]) => {
    const row = fromTemplate("conflict");
    row.querySelector("th").textContent = table;
    row.querySelector(".bar div").style.width = `${(100 * count) / top[0][1]}%`;
    row.querySelector(".count").textContent = formatNumber(count);
    return row;
  });
  document.querySelector("#conflicts tbody").replaceChildren(...rows);
  document.querySelector("#conflicts .empty").hidden = rows.length > 0;
}

recall().catch(console.error).then(poll);
