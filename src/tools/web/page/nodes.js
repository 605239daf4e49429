// A table of the nodes. In a large cluster it has the worst few, under one tile for every node.

import { byId, html, sync } from "./dom.js";
import { count, duration, short } from "./format.js";

const rowsShown = 12;
const labels = [...document.querySelectorAll("#node-table th")].slice(2, -2).map((heading) => heading.textContent);
const worstFirst = ["down", "troubled", "retiring", "drained", "up"];

function cells(node) {
  if (node.state === "down") return labels.map(() => "");
  return [
    `${node.leads} of ${node.copies}`, count(node.federates), duration(node.lag_ms), `${count(node.backlog)} entries`,
    `${(100 * node.quota_used).toFixed(1)}%`, `${node.skew_ms >= 0.005 ? "+" : ""}${duration(node.skew_ms)}`,
    `${short(node.sent_per_second / 1e6)} MB/s`,
  ];
}

function row(node) {
  const restart = node.restart_risk ? `Not safe to restart: ${node.restart_risk}` : "Safe to restart";
  return html("tr", {},
    html("td", {}, html("b", {}, node.name)),
    html("td", {}, html("span", { class: `pill ${node.state}` }, node.state === "down" ? "out of reach" : node.state)),
    cells(node).map((text, place) => html("td", { "data-label": labels[place] }, text)),
    html("td", { class: node.restart_risk ? "warn" : "quiet" }, node.state !== "down" && restart),
    html("td", { class: node.state }, node.note));
}

export class Nodes {
  constructor(outline) {
    this.names = outline.nodes;
    this.many = this.names.length > rowsShown;
    byId("tiles").hidden = byId("node-search").hidden = !this.many;
    byId("node-search").oninput = () => this.showRows();
    byId("tiles").onclick = ({ target }) => {
      byId("node-search").value = target.title;
      this.showRows();
    };
  }

  show(live) {
    this.nodes = live.nodes.map((node, id) => ({ ...node, name: this.names[id] })).filter((node) => node.state !== "gone");
    const more = live.moves.length - rowsShown;
    const moves = more > 0 ? [...live.moves.slice(0, rowsShown), `and ${count(more)} more`] : live.moves;
    byId("moves").hidden = moves.length === 0;
    byId("moves").replaceChildren(...moves.map((text) => html("li", {}, text)));
    const tally = worstFirst.map((state) => [this.nodes.filter((node) => node.state === state).length, state]);
    byId("node-count").textContent =
      tally.filter(([number]) => number > 0).map(([number, state]) => `${count(number)} ${state}`).join(", ") +
      (this.many ? `. The table has the worst ${rowsShown}.` : "");
    if (this.many) {
      sync(byId("tiles"), this.nodes, (node) => node.name, () => html("span"),
        (tile, node) => Object.assign(tile, { className: node.state, title: node.name }));
    }
    this.showRows();
  }

  showRows() {
    const wanted = byId("node-search").value.trim();
    const found = this.nodes.filter((node) => node.name.includes(wanted));
    const rank = (node) => (node.name === wanted ? -1 : worstFirst.indexOf(node.state));
    if (this.many) found.sort((a, b) => rank(a) - rank(b) || b.lag_ms - a.lag_ms);
    byId("nodes").replaceChildren(...found.slice(0, rowsShown).map(row));
  }
}
