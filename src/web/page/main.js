// Signs in, and then refreshes every part once a second.

import { Refused, askJson, hasToken, setToken } from "./api.js";
import { showBudgets } from "./budgets.js";
import { byId } from "./dom.js";
import { several, wallTime } from "./format.js";
import { Graph } from "./graph.js";
import { Incidents } from "./incidents.js";
import { Nodes } from "./nodes.js";
import { explain } from "./why.js";

const main = document.querySelector("main");
let parts = null;

function setHealth(text, tone) {
  byId("health").textContent = text;
  byId("health").className = `pill ${tone}`;
}

function health(outline, live) {
  const down = live.nodes.filter((node) => node.state === "down").length;
  const missed = live.budgets.find((budget) => budget.on_time < 0.999 * budget.released);
  if (down > 0) return [`${several(down, "node")} out of reach`, "bad"];
  if (!live.healthy) return ["Not healthy", "bad"];
  if (missed) return [`Missing budget ${outline.budgets[missed.id].name}`, "bad"];
  if (live.classes.some((group) => group.timeouts + group.tardy > 0)) return ["Some inputs are late", "warn"];
  return ["Healthy", "good"];
}

function build(outline) {
  document.title = `${outline.name} · Tagwarden`;
  byId("name").textContent = outline.name;
  byId("size").textContent = [several(outline.federates, "federate"), several(outline.shards, "shard"),
    several(outline.nodes.length, "node")].join(" · ");
  const graph = new Graph(outline, explain);
  return { outline, graph, incidents: new Incidents(outline, (edges) => graph.blame(edges)), nodes: new Nodes(outline) };
}

function show(live) {
  const { outline, graph, incidents, nodes } = parts;
  if (!live.ready) return setHealth(`Asking the nodes: ${live.nodes_asked} of ${outline.nodes.length}`, "accent");
  const began = performance.now();
  main.hidden = false;
  main.classList.remove("stale");
  setHealth(...health(outline, live));
  byId("clock").textContent =
    `${wallTime(outline, live.now_s)} · tag ${live.now_s.toFixed(0)} s · from ${outline.nodes[outline.served_by]}`;
  showBudgets(outline, live);
  graph.show(live);
  incidents.show(live);
  nodes.show(live);
  performance.clearMeasures();
  performance.measure("show", { start: began });
}

function askForToken() {
  main.hidden = true;
  setHealth("", "");
  byId("login").hidden = false;
  byId("refused").hidden = !hasToken();
  byId("token").focus();
}

async function refresh() {
  try {
    // A node that comes back may be running a changed federation.
    if (!parts || main.classList.contains("stale")) {
      const outline = await askJson("outline");
      if (JSON.stringify(outline) !== JSON.stringify(parts?.outline)) parts = build(outline);
    }
    show(await askJson("live"));
  } catch (error) {
    if (error instanceof Refused) return askForToken();
    main.classList.add("stale");
    setHealth(`No news from this node: ${error.message}`, "bad");
  }
  setTimeout(refresh, main.hidden ? 200 : 1000);
}

byId("login").onsubmit = (event) => {
  event.preventDefault();
  setToken(byId("token").value);
  byId("token").value = "";
  byId("login").hidden = true;
  refresh();
};
onhashchange = () => location.reload();

const linked = new URLSearchParams(location.hash.slice(1)).get("token");
if (linked) {
  setToken(linked);
  history.replaceState(null, "", location.pathname);
}
if (hasToken()) refresh();
else askForToken();
