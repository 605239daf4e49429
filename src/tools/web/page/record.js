// One tardy message or timeout: its tags, and where the time went.

import { byId, html, svg } from "./dom.js";
import { duration, tag } from "./format.js";

const span = (ns) => duration(ns / 1e6);

/** Each is a name, a tone, and its end on the receiver's clock. */
function legs({ kind, passage, clock_ns }) {
  if (kind === "timeout") return [["waited", "warn", clock_ns]];
  if (!passage) return [["within the shard", "warn", clock_ns]];
  const sent = Math.min(passage.sent_ns - (passage.offset_ns ?? 0), passage.arrived_ns);
  return [["sender", "warn", sent], ["network", "accent", passage.arrived_ns], ["receiver", "quiet", clock_ns]];
}

function journey(record, start) {
  const maxwait = record.maxwait_ns === undefined ? null : record.maxwait_ns + record.shift_ns;
  const whole = Math.max(record.clock_ns - start, maxwait ?? 0, 1);
  const percent = (ns) => `${(100 * ns) / whole}%`;
  let reached = start;
  const parts = legs(record).map(([name, tone, end]) => {
    const from = reached;
    reached = Math.max(reached, end);
    return { name, tone, from: from - start, length: reached - from };
  });
  return svg("svg", { class: "journey axis", role: "img", "aria-label": "Where the time went" },
    parts.map(({ tone, from, length }) =>
      svg("rect", { class: tone, x: percent(from), width: percent(length), y: 30, height: 14 })),
    svg("text", { y: 62 }, parts.map(({ name, tone, length }, place) =>
      svg("tspan", { class: tone, dx: place ? 12 : 0 }, `■ ${name} ${span(length)}`))),
    maxwait !== null && svg("g", { class: "bad" },
      svg("line", { x1: percent(maxwait), x2: percent(maxwait), y1: 24, y2: 49, "stroke-width": 2 }),
      svg("text", { x: percent(maxwait), y: 20, "text-anchor": maxwait > whole / 2 ? "end" : "start" },
        `planned maxwait ${span(maxwait)}`)));
}

export function showRecord(outline, record) {
  if (!record) return byId("record").replaceChildren();
  const tardy = record.kind === "tardy";
  const bound = record.passage?.bound_ns ?? null;
  const facts = tardy
    ? [["Intended tag", tag(record.intended)], ["Delivered at tag", tag(record.delivered)], ["Verdict", record.verdict]]
    : [["Tag", tag(record.tag)], ["Taken as absent from", tag(record.from)]];
  facts.push(["From", record.sender + (record.passage ? ` on ${outline.nodes[record.passage.node]}` : "")],
    ["To", `${record.input} on ${outline.nodes[record.node]}`]);
  if (bound !== null) facts.push(["Clocks known to", `± ${span(bound)}`]);
  byId("record").replaceChildren(
    html("h3", {}, tardy ? "A tardy message" : "A timeout"),
    journey(record, (record.intended ?? record.tag).time_ns),
    html("dl", {}, facts.flatMap(([name, value], place) =>
      [html("dt", {}, name), html("dd", {}, place < 2 ? html("b", {}, value) : value)])));
}
