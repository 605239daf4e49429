// Signs in, and then refreshes every part once a second.

import { Refused, Unanswered, askJson, lookAtDoor, mayBeLetIn, setPass, setToken } from "./api.js";
import { showBudgets } from "./budgets.js";
import { byId } from "./dom.js";
import { showFleet } from "./fleet.js";
import { several, share, wallTime } from "./format.js";
import { Graph } from "./graph.js";
import { Incidents } from "./incidents.js";
import { Nodes } from "./nodes.js";
import { showSilence } from "./silence.js";
import { showTakeovers } from "./takeovers.js";
import { showTroubles } from "./troubles.js";
import { closeWhy, explain, refreshWhy, withdrawWhy } from "./why.js";

const refreshMs = 1000;
const freshForMs = 4000;

const main = document.querySelector("main");
let parts = null;
let outlined = null; // The node's process that `parts` were made for.
let heardAt = Date.now(); // When the last answer was asked for, so it is no older than this.
let elsewhere = [];
let typedToken = false;

function setHealth(text, tone) {
  if (byId("health").textContent !== text) byId("health").textContent = text;
  byId("health").className = `pill ${tone}`;
}

/** `sameRun`: only the settings or the nodes differ, so an incident that is open stays so. */
function build(outline, sameRun) {
  document.title = `${outline.name} · Tagwarden`;
  byId("name").textContent = outline.name;
  byId("size").textContent = [several(outline.federates, "federate"), several(outline.shards, "shard"),
    several(outline.node_count, "node")].join(" · ");
  if (!sameRun) parts?.incidents.close();
  const incidents = sameRun ? parts.incidents : new Incidents(outline, (edges) => parts.graph.blame(edges));
  incidents.redraw(outline);
  return { outline, graph: new Graph(outline, explain), incidents, nodes: new Nodes(outline) };
}

/** Takes away all that speaks of the present. Past incidents stay true. */
function withdrawReading() {
  main.classList.add("stale");
  byId("informed").textContent = "";
  parts?.graph.showLateness([]);
  withdrawWhy();
}

function fallSilent(cause) {
  withdrawReading();
  setHealth("No news", "bad");
  byId("clock").textContent = parts ? `last heard at ${new Date(heardAt).toLocaleTimeString("en-GB")}` : "";
  showSilence(parts?.outline, cause, elsewhere);
}

/** Of the class that is least informed, since the many that read it would hide it in a sum. */
function showInformed(classes) {
  const [worst] = [...classes].sort((a, b) => a.informed / a.decisions - b.informed / b.decisions);
  const all = worst?.informed === worst?.decisions;
  byId("informed").textContent = worst ? `${all ? "" : `${worst.name}: `}${share(worst.informed, worst.decisions)} informed` : "";
  byId("informed").className = all ? "quiet" : "warn";
}

function show(live) {
  const { outline, graph, incidents, nodes } = parts;
  byId("silence").hidden = true;
  if (!live.ready) {
    withdrawReading();
    byId("clock").textContent = `from ${outline.nodes[outline.served_by]}`;
    return setHealth(`Asking the nodes: ${live.nodes_asked} of ${outline.nodes.length}`, "accent");
  }
  const began = performance.now();
  main.hidden = false;
  main.classList.remove("stale");
  elsewhere = live.elsewhere;
  setHealth(...(live.healthy ? ["Healthy", "good"] : ["Not healthy", "bad"]));
  showTroubles(live.troubles);
  main.classList.toggle("settings-unknown", !live.knows_settings);
  const version = live.settings_version > 0 ? `settings version ${live.settings_version} · ` : "";
  byId("clock").textContent =
    (live.knows_settings ? version : "settings unknown · ") +
    `${wallTime(outline, live.now_s)} · tag ${live.now_s.toFixed(0)} s · from ${outline.nodes[outline.served_by]}`;
  showBudgets(outline, live);
  graph.showLateness(live.classes, live.overdue, live.suspects);
  showInformed(live.informed);
  showFleet(live);
  incidents.show(live);
  showTakeovers(outline, live.takeovers);
  nodes.show(live);
  refreshWhy();
  performance.clearMeasures();
  performance.measure("show", { start: began });
}

function askForToken() {
  main.hidden = byId("silence").hidden = true;
  setHealth("", "");
  byId("clock").textContent = "";
  byId("login").hidden = false;
  byId("refused").hidden = !typedToken;
  byId("token").focus();
}

const editionOf = (live) => `${live.process} ${live.settings_version} ${live.nodes_version}`;
const isOld = (time) => Date.now() - time > freshForMs;

async function refresh() {
  let askedAt = Date.now();
  try {
    let live = await askJson("live");
    // A node that has started again may be running a changed federation.
    if (editionOf(live) !== outlined) {
      const outline = await askJson("outline");
      if (JSON.stringify(outline) !== JSON.stringify(parts?.outline)) {
        parts = build(outline, outlined?.startsWith(`${live.process} `));
      }
      outlined = editionOf(live);
      askedAt = Date.now();
      live = await askJson("live");
    }
    if (!isOld(askedAt) && editionOf(live) === outlined) {
      heardAt = askedAt;
      show(live);
    }
  } catch (error) {
    if (error instanceof Refused) return askForToken();
    fallSilent(error instanceof Unanswered ? "It does not answer." : `It says: ${error.message.trim().replace(/\.?$/, ".")}`);
  }
  setTimeout(refresh, askedAt + (main.hidden ? 200 : refreshMs) - Date.now());
}

/** A frozen node leaves a question open, and a tab or a laptop may have slept. */
function checkAge() {
  if (byId("login").hidden && byId("silence").hidden && isOld(heardAt)) fallSilent("It does not answer.");
}

byId("login").onsubmit = (event) => {
  event.preventDefault();
  setToken(byId("token").value);
  byId("token").value = "";
  byId("login").hidden = typedToken = true;
  heardAt = Date.now();
  refresh();
};
onhashchange = () => location.reload();
onkeydown = ({ key }) => void (key === "Escape" && (parts?.incidents.close() || closeWhy()));
document.onvisibilitychange = checkAge;
setInterval(checkAge, 250);

const linked = new URLSearchParams(location.hash.slice(1));
history.replaceState(null, "", location.pathname);
if (linked.has("pass")) setPass(linked.get("pass"));
if (linked.has("token")) setToken(linked.get("token"));
typedToken = linked.has("token");
lookAtDoor().catch(() => {});
if (mayBeLetIn()) refresh();
else askForToken();
