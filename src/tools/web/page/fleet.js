// `tagwarden fleet`: the vehicles that need attention, or those that are searched for.

import { Asker } from "./api.js";
import { byId, html, replace } from "./dom.js";
import { count, duration } from "./format.js";

const tones = { forced_off: "bad", refused: "bad", silent: "warn", connected: "good", parked: "quiet", expired: "quiet" };
const labels = [...document.querySelectorAll("#fleet th")].map((heading) => heading.textContent);

const spoken = (state) => state.replace("_", " ");
const span = (ns) => duration(ns === null ? null : ns / 1e6);

function received(commands) {
  if (commands === null) return span(null);
  const missed = commands.late + commands.missing;
  const text = `${commands.stopped ? "stopped, " : ""}${count(missed)} of ${count(missed + commands.fresh)} missed`;
  return commands.starved ? html("span", { class: "pill bad" }, text) : text;
}

function row(vehicle) {
  const posts = [...vehicle.seats.map(({ pool, seat }) => `${pool}:${seat}`), ...vehicle.ports.map(({ port }) => port)];
  const cells = [span(vehicle.for_ns), span(vehicle.clock_ahead_ns), span(vehicle.command_age_ns),
    received(vehicle.commands), posts.join(", ")];
  return html("tr", {},
    html("td", {}, html("b", {}, vehicle.name)),
    html("td", {}, html("span", { class: `pill ${tones[vehicle.state]}` }, spoken(vehicle.state)),
      vehicle.forced_by && ` by ${vehicle.forced_by}`, vehicle.refusal && ` ${vehicle.refusal}`),
    cells.map((text, place) => html("td", { "data-label": labels[place + 2] }, text)));
}

const asker = new Asker("fleet", ({ error, counts, unanswered_shards: unanswered, vehicles = [], left_out: leftOut }) => {
  byId("fleet-count").textContent = error?.message ??
    Object.entries(counts).filter(([, number]) => number > 0).map(([state, number]) => `${count(number)} ${spoken(state)}`).join(", ") +
    (leftOut > 0 ? `. The table has the first ${vehicles.length}.` : "") +
    (vehicles.length === 0 && asker.query.name !== "" ? ". No vehicle matches the search." : "") +
    (unanswered.length > 0 ? ` Incomplete: no leader answers for shard ${unanswered.join(", ")}.` : "");
  replace(byId("vehicles"), vehicles.map(row));
});

const ask = () => asker.ask({ name: byId("vehicle-search").value.trim() });

export function showFleet(live) {
  byId("fleet").hidden = !live.has_fleet;
  if (live.has_fleet && !asker.busy) ask();
}

byId("vehicle-search").oninput = ask;
