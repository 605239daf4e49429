// One card for each budget: the share on time, and the lag in each round against the limit.

import { byId, html, svg } from "./dom.js";
import { duration, several, share, short } from "./format.js";

const plot = { top: 8, bottom: 78, right: 92 };

const lastBucketMs = 24 * 3.6e6;

/** A percentile is only known to lie within a bucket. It has no value if it falls on work that is not done. */
function about(ms, owed) {
  if (ms === null) return owed > 0 ? "overdue" : "–";
  return ms < lastBucketMs ? `≈ ${duration(Number(ms.toPrecision(2)))}` : `over ${duration(ms)}`;
}

/** The scale is a square root, so that a median of 2 ms and a limit of 100 ms can both be read. */
function draw(chart, budget, limit, live) {
  const width = chart.clientWidth - plot.right;
  const span = Math.max(20 * live.round_s, live.now_s - (budget.rounds[0]?.[0] ?? live.now_s));
  const most = Math.max(1.15 * limit, ...budget.rounds.map((round) => round[2]));
  const x = (seconds) => width * (1 - (live.now_s - seconds) / span);
  const y = (ms) => plot.bottom - (plot.bottom - plot.top) * Math.sqrt(ms / most);
  const line = (column, tone) => svg("path", {
    class: tone,
    d: budget.rounds.map((round, place) => round[column] === null ? "" :
      `${(budget.rounds[place - 1]?.[column] ?? null) === null ? "M" : "L"}${x(round[0])} ${y(round[column])}h0`).join(""),
  });

  const last = budget.rounds.at(-1) ?? [];
  const labels = [[limit, `limit ${duration(limit)}`, "bad setting"], [last[2], "p99.9", "accent"], [last[1], "median", "quiet"]]
    .filter(([ms]) => typeof ms === "number").sort((a, b) => a[0] - b[0]);
  let free = plot.bottom + 4;
  const step = (width * live.round_s) / span;
  chart.replaceChildren(
    ...budget.rounds.filter((round) => round[3] > 0).map((round) =>
      svg("rect", { x: x(round[0]) - step / 2, width: step, y: plot.top, height: plot.bottom - plot.top })),
    svg("line", { class: "rule", x2: width, y1: plot.bottom, y2: plot.bottom }),
    svg("line", { class: "limit setting", x2: width, y1: y(limit), y2: y(limit) }),
    line(1, "quiet"),
    line(2, "accent"),
    svg("g", { class: "axis" },
      labels.map(([ms, text, tone], place) => {
        const above = labels.length - 1 - place;
        free = Math.max(Math.min(free, y(ms) + 4), 9 + 12 * above) - 12;
        return svg("text", { class: tone, x: width + 8, y: free + 12 }, text);
      }),
      svg("text", { y: 93 }, `${duration(1000 * Math.round(span))} ago`),
      svg("text", { x: width, y: 93, "text-anchor": "end" }, "now")));
}

/** The node judges. A share is green only if nothing at all is wrong. */
function toneOf(budget, live) {
  if (budget.missed || budget.overdue > 0) return "bad";
  return live.healthy && budget.on_time >= budget.owed ? "good" : "";
}

function card(budget, { name, within_ms }, live) {
  const figure = (value, label, tone = "") => html("div", {}, html("b", { class: tone }, value), html("small", {}, label));
  const owed = Math.max(budget.owed, budget.overdue); // Work is still owed when it is older than the span.
  const onTime = owed === 0
    ? figure("–", live.measured ? `nothing owed in ${live.recent_s} s` : "measuring")
    : figure(share(budget.on_time, owed), `of owed work on time, last ${live.recent_s} s`, toneOf(budget, live));
  return html("article", { class: "panel" },
    html("div", { class: "heading" },
      html("div", {}, html("h2", {}, name),
        html("span", { class: "quiet" }, `${live.measured ? short(budget.per_second) : "–"} a second`,
          html("span", { class: "setting" }, `, within ${duration(within_ms)}`)),
        budget.overdue > 0 && html("b", { class: "bad" }, ` · ${several(budget.overdue, "federate")} overdue`)),
      html("div", { class: "figures" },
        figure(about(budget.p50_ms, owed), "median lag"), figure(about(budget.p999_ms, owed), "p99.9"), onTime)),
    svg("svg", { class: "chart", role: "img", "aria-label": `Lag of ${name}` }));
}

export function showBudgets(outline, live) {
  const cards = live.budgets.map((budget) => card(budget, outline.budgets[budget.id], live));
  byId("budgets").replaceChildren(...cards);
  live.budgets.forEach((budget, place) =>
    draw(cards[place].lastChild, budget, outline.budgets[budget.id].within_ms, live));
}
