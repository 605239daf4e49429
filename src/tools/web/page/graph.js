// The federation's graph, with one box for each class.

import { byId, oneTabStop, svg } from "./dom.js";
import { clip, count, duration, several, short } from "./format.js";
import { box, layOut } from "./layout.js";

const half = box.width / 2;

function waitText(group) {
  if (group.kind === "source" || group.kind === "ingress") return group.kind;
  const [least, most] = [group.least_maxwait_ms, group.most_maxwait_ms];
  if (least === null) return group.kind === "sink" ? "sink" : "maxwait forever";
  if (least === most) return `maxwait ${duration(least)}`;
  return `maxwait ${most === null ? `from ${duration(least)}` : `up to ${duration(most)}`}`;
}

const arrow = (x, y, turn) =>
  svg("path", { class: "arrow", d: "M0 0l-8 -4v8z", transform: `translate(${x} ${y}) rotate(${turn})` });

/** Returns the path and its arrow. */
function trace(from, to, route) {
  if (from === to) {
    const [x, y] = [from.x + half, from.y - 24];
    return [`M${x} ${y + 16}c28 0 28 -16 6 -16`, arrow(x, y, 180)];
  }
  if (from.column === to.column) {
    const x = from.x + half;
    return [`M${x} ${from.y}C${x + 26} ${from.y} ${x + 26} ${to.y} ${x + 6} ${to.y}`, arrow(x, to.y, 180)];
  }
  // Edges meet a box on the side that they come from, and those that run backwards lower down.
  const backwards = from.column > to.column;
  const meet = (end, next) => end.y + (backwards ? 21 : Math.max(-14, Math.min(14, (next.y - end.y) / 5)));
  const heights = route.map((stop) => stop.y);
  heights[0] = meet(route[0], route[1]);
  heights[route.length - 1] = meet(route.at(-1), route.at(-2));
  let path = `M${route[0].x + half + (backwards ? 6 : 0)} ${heights[0]}`;
  for (let step = 1; step < route.length; ++step) {
    const last = step === route.length - 1;
    const [start, end] = [route[step - 1].x + half, route[step].x - half - (last && !backwards ? 6 : 0)];
    const middle = (start + end) / 2;
    path += `C${middle} ${heights[step - 1]} ${middle} ${heights[step]} ${end} ${heights[step]}`;
    if (!last) path += `h${box.width}`;
  }
  return [path, backwards ? arrow(to.x + half, heights[0], 180) : arrow(to.x - half, heights.at(-1), 0)];
}

export class Graph {
  constructor(outline, onChoose) {
    this.outline = outline;
    this.suspects = new Map();
    const { places, routes, width, height } = layOut(outline);
    this.edges = outline.edges.map((edge, place) => this.drawEdge(edge, places, routes[place]));
    this.boxes = outline.classes.map((group, id) => this.drawClass(group, places[id], onChoose));
    const graph = byId("graph");
    graph.setAttribute("viewBox", `0 0 ${width} ${height}`);
    Object.assign(graph.style, { maxWidth: `${width}px`, minWidth: `${0.75 * width}px` });
    graph.replaceChildren(...this.edges, ...this.boxes);
    oneTabStop(graph);
  }

  drawEdge(edge, places, route) {
    const [d, head] = trace(places[edge.from], places[edge.to], route);
    const [from, to] = [edge.from, edge.to].map((id) => this.outline.classes[id].name);
    return svg("g", { class: "edge" },
      svg("title", {}, `${from} to ${to}: ${several(edge.connections, "connection")}`),
      svg("path", { d, class: edge.delayed ? "delayed" : "", "stroke-width": 1 + Math.log10(edge.connections) / 3 }),
      head);
  }

  drawClass(group, { x, y }, onChoose) {
    const budgets = group.budgets.map((id) => this.outline.budgets[id])
      .map(({ name, within_ms }) => `${name} within ${duration(within_ms)}`).join(", ");
    const choose = () => onChoose(this.suspects.get(group.name) ?? group.example);
    const onkeydown = (event) => {
      if (event.key !== "Enter" && event.key !== " ") return;
      event.preventDefault();
      choose();
    };
    return svg("g", {
      class: "class", transform: `translate(${x - half} ${y - box.height / 2})`,
      role: "button", onclick: choose, onkeydown,
    },
    svg("title", {}, `${group.name}: ${several(group.federates, "federate")}`),
    svg("rect", { width: box.width, height: box.height, rx: 8 }),
    svg("text", { class: "name", x: 10, y: 18 }, clip(group.name, group.federates > 1 ? 14 : 20)),
    group.federates > 1 &&
      svg("text", { class: "quiet", x: box.width - 10, y: 18, "text-anchor": "end" }, `×${count(group.federates)}`),
    svg("text", { class: "quiet setting", x: 10, y: 33 }, waitText(group)),
    budgets && svg("rect", { class: "badge setting", x: 10, y: box.height - 7, width: box.width - 20, height: 16, rx: 8 }),
    budgets && svg("text", { class: "badge setting", x: half, y: box.height + 5, "text-anchor": "middle" },
      svg("title", {}, budgets), clip(budgets, 25)),
    svg("text", { class: "warn", x: 10, y: 47 }));
  }

  /** `overdue` counts federates by the name of their class. One that stands still makes no new records. */
  showLateness(classes, overdue = {}, suspects = {}) {
    this.suspects = new Map(Object.entries(suspects));
    const recorded = new Map(classes.map((group) => [group.id, group]));
    this.boxes.forEach((element, id) => {
      const counts = { ...recorded.get(id), overdue: overdue[this.outline.classes[id].name] };
      const late = ["overdue", "timeouts", "tardy", "overruns"].filter((kind) => counts[kind] > 0)
        .map((kind) => `${short(counts[kind])} ${kind}`).slice(0, 2).join(", ");
      element.classList.toggle("late", late !== "");
      element.lastChild.textContent = late;
    });
  }

  /** Marks the edges between these pairs of classes. */
  blame(pairs) {
    const blamed = new Set(pairs.map(String));
    this.outline.edges.forEach(({ from, to }, place) =>
      this.edges[place].classList.toggle("blamed", blamed.has(`${from},${to}`)));
  }
}
