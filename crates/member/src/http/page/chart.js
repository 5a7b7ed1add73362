// A line chart over the last few minutes. It knows nothing of what it shows.
"use strict";

const CHART_MARGIN = { left: 52, right: 4, top: 6, bottom: 18 };

/** The time axis starts short, so that a page just opened already shows a shape. */
const CHART_SPANS_SECONDS = [30, 60, 120, 300];

function formatNumber(value) {
  if (value == null) return "–";
  return value.toLocaleString("en-GB", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

/**
 * Draws into a `figure` that holds an `svg` and a `.legend`. Each sample has a time `at`, in
 * seconds. Each series has a `name` and a `value` function, whose null breaks the line.
 */
function drawChart(figure, samples, series) {
  const svg = figure.querySelector("svg");
  const { width, height } = svg.getBoundingClientRect();
  const { left, right, top, bottom } = CHART_MARGIN;
  const now = samples.at(-1).at;
  const span = CHART_SPANS_SECONDS.find((s) => s >= now - samples[0].at) ?? CHART_SPANS_SECONDS.at(-1);
  const step = roundStep(Math.max(4, ...series.flatMap((s) => samples.map((x) => s.value(x) ?? 0))) / 4);
  const x = (age) => left + (1 - age / span) * (width - left - right);
  const y = (value) => top + (1 - value / (4 * step)) * (height - top - bottom);

  const shapes = [];
  for (let value = 0; value <= 4 * step; value += step) {
    shapes.push(shape("line", { x1: left, x2: width - right, y1: y(value), y2: y(value) }));
    shapes.push(shape("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, formatNumber(value)));
  }
  for (const [age, anchor] of [[span, "start"], [span / 2, "middle"], [0, "end"]]) {
    shapes.push(shape("text", { x: x(age), y: height - 2, "text-anchor": anchor }, age ? `${age} s ago` : "now"));
  }

  const labels = series.map(({ name, value }, index) => {
    const steps = samples.map((sample, at) => {
      if (value(sample) == null) return "";
      const continues = at > 0 && value(samples[at - 1]) != null;
      return `${continues ? "L" : "M"}${x(now - sample.at).toFixed(1)} ${y(value(sample)).toFixed(1)}`;
    });
    const line = shape("path", { d: steps.join("") });
    const label = document.createElement("span");
    label.textContent = `${name} ${formatNumber(value(samples.at(-1)))}`;
    line.style.color = label.style.color = `var(--series-${index % 9})`;
    shapes.push(line);
    return label;
  });
  svg.replaceChildren(...shapes);
  figure.querySelector(".legend").replaceChildren(...labels);
}

/** The least round number that is at least `least`. */
function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 1.5, 2, 3, 5, 7.5, 10].map((factor) => factor * power).find((step) => step >= least);
}

function shape(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.textContent = text;
  return element;
}
