// The way down from the timeline to an incident, to its records, to one of them.

import { ask, askJson } from "./api.js";
import { byId, html, sync } from "./dom.js";
import { count, duration, several, tag, wallTime } from "./format.js";
import { showRecord } from "./record.js";
import { showTimeline, toneOf } from "./timeline.js";

const makeRow = () => html("button", { class: "row" });
const idOf = (record) => [record.kind, record.input, tag(record.intended ?? record.tag), record.entry].join();

export class Incidents {
  constructor(outline, onEdges) {
    Object.assign(this, { outline, onEdges, chosen: null, record: null, turn: 0 });
    byId("range").onchange = () => this.show(this.live);
    byId("kind").onchange = byId("receiver").oninput = () => this.loadRecords();
    byId("export").onclick = () => this.exportTrace().catch((error) => this.note(error.message));
  }

  show(live) {
    this.live = live;
    const range = Number(byId("range").value);
    const shown = live.incidents.filter((incident) => incident.until_s >= live.now_s - range)
      .sort((a, b) => b.from_s - a.from_s || a.node - b.node);
    const earliest = Math.min(Math.max(0, live.now_s - 60), ...shown.map((incident) => incident.from_s));
    const from = Number.isFinite(range) ? live.now_s - range : earliest;
    const older = live.has_older || live.incident_count > live.incidents.length;
    byId("incident-count").textContent = (shown.length === 0 ? "No timeouts and no tardy messages."
      : `${several(shown.length, "incident")}, by root cause.`) +
      (older ? " Older ones are left out: tagwarden incidents has them." : "");

    showTimeline(this.outline, shown, [from, live.now_s], this.chosen?.key, (incident) => this.choose(incident));
    sync(byId("incidents"), shown, (incident) => incident.key, makeRow, (row, incident) => this.fillRow(row, incident));
    // Tardy messages come after the timeouts that an incident begins with.
    const latest = live.incidents.find((incident) => incident.key === this.chosen?.key);
    if (latest && this.hasRoom && latest.timeouts + latest.tardy !== this.chosen.timeouts + this.chosen.tardy) {
      this.chosen = latest;
      this.loadRecords();
    }
  }

  fillRow(row, incident) {
    row.onclick = () => this.choose(incident);
    row.setAttribute("aria-pressed", incident.key === this.chosen?.key);
    row.replaceChildren(
      html("b", {}, `${incident.node_name}: `, html("span", { class: toneOf(incident) }, incident.cause)),
      html("span", { class: "quiet" }, wallTime(this.outline, incident.from_s)),
      html("span", { class: "quiet" }, `${several(incident.timeouts, "timeout")}, ${count(incident.tardy)} tardy`),
      html("span", { class: "quiet far" }, duration(1000 * (incident.until_s - incident.from_s))));
  }

  choose(incident) {
    this.chosen = incident;
    byId("incident").hidden = false;
    byId("kind").value = incident.tardy > 0 ? "tardy" : "timeout";
    byId("receiver").value = "";
    this.showRecords([]);
    this.loadRecords();
    this.show(this.live);
  }

  note(text) {
    byId("records-note").textContent = text;
  }

  /** One question at a time, however fast somebody types. */
  async loadRecords() {
    this.hasRoom = false;
    if (++this.turn > 1) return;
    const query = { key: this.chosen.key, kind: byId("kind").value, receiver: byId("receiver").value.trim() };
    const answer = await askJson("incident", query).catch((error) => ({ error }));
    const outdated = this.turn > 1;
    this.turn = 0;
    if (outdated) return this.loadRecords();
    if (answer.error) return this.note(answer.error.message);

    const all = query.kind === "tardy" ? answer.tardy : answer.timeouts;
    this.hasRoom = answer.records.length === all;
    this.note(`${query.receiver || this.hasRoom ? "" : "The first "}${count(answer.records.length)} of ${count(all)}.`);
    this.onEdges(answer.edges);
    this.showRecords(answer.records);
  }

  showRecords(records) {
    const chosen = records.find((record) => idOf(record) === this.record) ?? records[0];
    this.record = chosen && idOf(chosen);
    showRecord(this.outline, chosen);
    sync(byId("records"), records, (_, place) => place, makeRow, (row, record) => {
      row.onclick = () => {
        this.record = idOf(record);
        this.showRecords(records);
      };
      row.setAttribute("aria-pressed", record === chosen);
      row.replaceChildren(
        html("span", { class: "quiet" }, tag(record.intended ?? record.tag)),
        html("span", {}, `${record.sender} → ${record.input}`),
        html("span", { class: "quiet" }, record.verdict ?? "timed out"));
    });
  }

  async exportTrace() {
    const { key, from_s } = this.chosen;
    const href = URL.createObjectURL(await (await ask("trace", { key })).blob());
    html("a", { href, download: `incident-at-${Math.floor(from_s)}s.json` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }
}
