// Keeps what the members remember of the last minutes: their samples, for the charts, and their
// events. The member puts LATENCY_BOUNDS_MICROS before this.
"use strict";

const KEPT_SECONDS = CHART_SPANS_SECONDS.at(-1);

/** Each member's newest sample may be this old, so the charts end that long ago. */
const SETTLED_SECONDS = 1.5;

/** Members that say the same within this time have seen one event. */
const SAME_EVENT_SECONDS = 5;
const EVENTS_KEPT = 200;

/** For each member, its samples with the time `at` of this browser, oldest first. */
const samplesOf = new Map();

/** Newest first. Each has the members that reported it, with the time at which they did. */
let events = [];

const sum = (numbers) => numbers.reduce((total, number) => total + (number ?? 0), 0);

/** Takes in an answer of /history, which arrived at `now` and may overlap with earlier ones. */
function remember(answer, now) {
  for (const [key, history] of Object.entries(answer)) {
    const id = Number(key);
    const fresh = history.samples.map((sample) => ({ ...sample, at: now - sample.age }));
    const isKept = ({ at }) => at > now - KEPT_SECONDS && at < (fresh[0]?.at ?? Infinity) - 0.5;
    samplesOf.set(id, [...(samplesOf.get(id) ?? []).filter(isKept), ...fresh]);
    for (const event of history.events) rememberEvent(id, event);
  }
  events = events.sort((a, b) => b.at - a.at).slice(0, EVENTS_KEPT);
}

function rememberEvent(id, event) {
  const alike = events.filter(({ text }) => text === event.text);
  if (alike.some(({ seenBy }) => seenBy.get(id) === event.at)) return;
  // Each term has one election, however late a member hears of it.
  const isNear = ({ at }) => event.kind === "election" || Math.abs(at - event.at) < SAME_EVENT_SECONDS;
  const same = alike.find((other) => isNear(other) && (event.kind === "election" || !other.seenBy.has(id)));
  if (!same) return void events.push({ ...event, seenBy: new Map([[id, event.at]]) });
  same.seenBy.set(id, event.at);
  same.at = Math.min(same.at, event.at);
}

/** The whole group's figures for each second up to `now`, from the members that have a sample near it. */
function groupSamples(now) {
  const end = now - SETTLED_SECONDS;
  const oldest = Math.min(end, ...[...samplesOf.values()].map((samples) => samples[0]?.at ?? end));
  const count = Math.min(KEPT_SECONDS, Math.floor(end - oldest)) + 1;
  const seconds = Array.from({ length: count }, (_, n) => ({ at: end - (count - 1 - n), of: new Map() }));
  for (const [id, samples] of samplesOf) {
    let next = 0;
    for (const second of seconds) {
      // A sample covers the second before it.
      while (samples[next]?.at < second.at) next += 1;
      if (samples[next]?.at < second.at + SETTLED_SECONDS) second.of.set(id, samples[next]);
    }
  }
  return seconds.map(({ at, of }) => {
    const all = [...of.values()];
    const total = (name) => (all.length ? sum(all.map((sample) => sample[name])) : null);
    const buckets = [...LATENCY_BOUNDS_MICROS, Infinity].map((_, n) => sum(all.map(({ latency }) => latency[n])));
    const [p50, p99] = [0.5, 0.99].map((quantile) => quantileMs(buckets, quantile));
    // The median, since a member that works off a backlog counts too many.
    const counted = all.flatMap((sample) => sample.group_commits ?? []).sort((a, b) => a - b);
    const commits = counted[Math.floor(counted.length / 2)] ?? total("commits");
    return { at, of, commits, conflicts: total("conflicts"), shed: total("shed"), p50, p99 };
  });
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
