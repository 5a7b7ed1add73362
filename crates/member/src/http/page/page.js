// Asks this member for /group and /history once a second, and shows the answers. Names and reasons
// come from the database, so they are only ever set as text.
"use strict";

const POLL_MS = 1000;
const ANSWER_MS_MAX = 5000;
const TABLES_SHOWN = 6;

/** /history/recent reaches back ten seconds. After a longer gap the whole history is fetched. */
const GAP_SECONDS_MAX = 8;

/** States not listed here will pass by themselves. */
const ASPECTS = { online: "clear", minority: "danger", stalled: "danger", stuck: "danger", stopped: "danger", silent: "danger" };
const EVENT_ASPECTS = { failure: "danger", stall: "danger", comparison: "caution", fault: "caution", election: "caution" };

let samples = [];

/** When each member's history last arrived. */
const heardAt = new Map();

const fromTemplate = (id) => document.getElementById(id).content.firstElementChild.cloneNode(true);
const ask = async (path) => (await fetch(path, { signal: AbortSignal.timeout(ANSWER_MS_MAX) })).json();
const clock = () => Date.now() / 1000;

async function poll() {
  const began = performance.now();
  try {
    const [members] = await Promise.all([ask("group"), heardAt.size > 0 ? askHistory("history/recent") : askHistory("history")]);
    samples = groupSamples(clock());
    show(members, samples.at(-1));
    document.body.classList.remove("stale");
  } catch (error) {
    console.error(error);
    document.body.classList.add("stale");
    setSignal(document.getElementById("verdict"), "danger", "This member does not answer");
  }
  setTimeout(poll, began + POLL_MS - performance.now());
}

async function askHistory(path) {
  // Ages count from about when the question was asked, even if a silent member delays the answer.
  const now = clock();
  const answer = await ask(path);
  const ids = Object.keys(answer);
  const hasGap = ids.some((id) => now - (heardAt.get(id) ?? 0) > GAP_SECONDS_MAX);
  if (hasGap && path !== "history") return askHistory("history");
  for (const id of ids) heardAt.set(id, now);
  remember(answer, now);
}

function show(members, sample) {
  const answers = members.flatMap(({ status }) => status ?? []);
  // A leader that was cut off may not know yet that it was deposed.
  const leader = answers.filter((status) => status.leader).sort((a, b) => b.term - a.term)[0];
  const { group, term, comparison, replication } = leader ?? answers[0];
  const differences = comparison?.differences ?? [];
  showVerdict(members.length, answers.filter((status) => status.state === "online").length, worstStall(answers), differences);
  document.getElementById("members").replaceChildren(...members.map((m) => memberCard(m, leader, sample)));
  showConflicts(answers);
  showWork(answers, replication, comparison);
  showEvents();

  const draw = (id, series) => drawChart(document.getElementById(id), samples, series);
  const field = (name) => ({ name, value: (sample) => sample[name] });
  draw("throughput", ["commits", "conflicts", "shed"].map(field));
  draw("latency", ["p50", "p99"].map(field));
  draw("lag", members.map(({ id }) => ({ name: `#${id}:`, value: (sample) => sample.of.get(id)?.lag })));

  document.getElementById("identity").textContent = `Group ${group.slice(0, 8)} · term ${term}`;
}

/** The longest stall on a member that takes writes. The others are not green anyway. */
function worstStall(answers) {
  const stalled = answers.filter(({ state, stall }) => state === "online" && stall);
  return stalled.map(({ id, stall }) => ({ id, ...stall })).sort((a, b) => b.seconds - a.seconds)[0];
}

function showVerdict(count, online, stall, [difference]) {
  const [aspect, text] =
    stall ? ["danger", `Writes are stalled on member ${stall.id}: ${stall.detail}`]
    : online === 0 ? ["danger", "No member in reach takes writes"]
    : difference ? ["danger", `The members differ on ${difference.object}`]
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
  set(".role", id === leader?.id ? "leader" : leader?.learners.includes(id) ? "learner" : "");
  set(".commits", formatNumber(sample.of.get(id)?.commits));
  set(".clients", formatNumber(status?.gateway.clients));
  set(".applied", formatNumber(status?.replication?.applied));
  set(".lag", formatNumber(status?.replication ? status.lag : null));
  set(".disk", formatBytes(status?.disk_free_bytes));
  set(".log", formatBytes(status?.log.size_bytes));
  set(".peers", (status ?? leader)?.addresses[id] ?? "–");
  set(".listen", reachable(status, status?.listen?.clients));
  set(".http", reachable(status, status?.listen?.http));
  if (status?.listen) card.querySelector(".http").href = `http://${reachable(status, status.listen.http)}/`;
  set(".versions", status ? `Interlock ${status.version} · format ${status.format}\nPostgreSQL ${status.postgres_version ?? "–"}` : "");
  set(".faults", (status?.injected_faults ?? []).map(({ detail }) => `Injected fault: ${detail}.`).join(" "));

  const progress = status && (rejoinProgress(status) ?? jobProgress(status));
  Object.assign(card.querySelector("progress"), { hidden: !progress, value: progress?.share ?? 0 });
  set(".note", status ? progress?.text ?? memberNote(status) : "It is down, or out of this member's reach.");
  return card;
}

/** An address on which a member listens. If that is all of them, the host is the one that its peers use. */
function reachable(status, address) {
  const host = status?.addresses[status.id]?.replace(/:\d+$/, "");
  return address?.replace(/^(0\.0\.0\.0|\[::\])/, (any) => host ?? any) ?? "–";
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
  const stage = { ready: "ready", waiting_for_lock: "waiting for a reader" }[job.votes[id]];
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
  const lagIn = (sample) => sample.of.get(id)?.lag ?? 0;
  // Only the present backlog counts, which began after the last sample without one.
  const backlog = samples.slice(samples.findLastIndex((sample) => lagIn(sample) === 0) + 1);
  const worst = backlog.reduce((a, b) => (lagIn(a) > lagIn(b) ? a : b), samples.at(-1));
  const gained = Math.max(0, lagIn(worst) - lag);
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

/** Lists what takes long: jobs, fences, state transfers and the comparison of the members' data. */
function showWork(answers, replication, comparison) {
  const jobs = (replication?.jobs ?? []).map(({ id, label, origin, age, votes, progress }) => {
    const stage = (member, vote) => (vote === "working" && progress[member] ? `${progress[member]}%` : vote.replaceAll("_", " "));
    const stages = Object.entries(votes).map(([member, vote]) => `#${member} ${stage(member, vote)}`);
    return [label, `Job ${id} from member ${origin}, for ${formatSeconds(age.secs)}: ${stages.join(", ")}.`];
  });
  const fences = (replication?.fence_holders ?? []).map((id) => ["Fence", `A transaction on member ${id} keeps other writers out.`]);
  const transfers = answers.filter(({ transfer }) => transfer).map((it) => ["State transfer", `To member ${it.id}: ${rejoinProgress(it).text}`]);
  const rows = [...jobs, ...fences, ...transfers, ...comparisonRows(comparison)].map(([name, text, aspect]) => {
    const row = fromTemplate("task");
    row.querySelector("th").textContent = name;
    row.querySelector("td").textContent = text;
    if (aspect) row.dataset.aspect = aspect;
    return row;
  });
  document.querySelector("#work tbody").replaceChildren(...rows);
  document.querySelector("#work .empty").hidden = jobs.length > 0;
}

function comparisonRows(comparison) {
  if (!comparison) return [];
  const { is_on, differences, pass, reached, last_pass } = comparison;
  const read = ({ rows, bytes }) => `${formatNumber(rows)} rows (${formatBytes(bytes)})`;
  const running = pass && `At ${reached}, after ${read(pass)} in ${formatSeconds(clock() - pass.started_at)}.`;
  const ended = last_pass && `The last pass read ${read(last_pass)}, and ended ${formatSeconds(clock() - last_pass.ended_at)} ago.`;
  const missed = Object.entries(last_pass?.missed ?? {}).map(([id, count]) => `Member ${id} missed ${count} of its slices.`);
  const state = is_on ? [running, ended, ...missed].filter(Boolean).join(" ") || "No pass has begun yet." : "It is turned off.";
  return [
    ["Comparison", state],
    ...differences.map(({ object, minority, range }) => ["Difference", `In ${object}, on member ${minority.join(", ")}: ${range}.`, "danger"]),
    ...(last_pass?.skipped_reasons ?? []).map((reason) => ["Not compared", `${reason}.`, "caution"]),
  ];
}

function showEvents() {
  const rows = events.map(({ at, kind, text }) => {
    const row = fromTemplate("event");
    const time = new Date(at * 1000);
    const day = time.toDateString() === new Date().toDateString() ? {} : { dateStyle: "short" };
    row.querySelector("time").textContent = time.toLocaleString("en-GB", { ...day, timeStyle: "medium" });
    row.querySelector(".text").textContent = text;
    if (kind in EVENT_ASPECTS) row.dataset.aspect = EVENT_ASPECTS[kind];
    return row;
  });
  const list = document.querySelector("#events ol");
  // An unchanged list is left alone, so that its text can be selected.
  if (list.textContent !== rows.map((row) => row.textContent).join("")) list.replaceChildren(...rows);
}

poll();
