// The way down from the timeline to an incident, to its records, to one of them.

import { Asker, ask } from "./api.js";
import { byId, html, oneTabStop, sync } from "./dom.js";
import { count, duration, several, tag, wallTime } from "./format.js";
import { showRecord } from "./record.js";
import { culprits, showTimeline, toneOf } from "./timeline.js";

// As in archive.cpp.
const mostRecords = 200;
const mostTraced = 20_000;

const makeRow = () => html("button", { class: "row" });
const counts = ({ timeouts, tardy }) => `${several(timeouts, "timeout")}, ${count(tardy)} tardy`;
const idOf = (record) => [record.kind, record.input, tag(record.intended ?? record.tag), record.entry].join();

function seatsOf({ holders = [] }) {
  if (holders.length === 0) return "";
  return `, at the seats of ${holders.slice(0, 5).join(", ")}${holders.length > 5 ? ` and ${holders.length - 5} more` : ""}`;
}

export class Incidents {
  constructor(outline, onEdges) {
    Object.assign(this, { outline, onEdges, chosen: null, record: null, loadedFor: null });
    this.asker = new Asker("incident", (answer) => this.showAnswer(answer));
    byId("incident-close").onclick = () => this.close();
    byId("range").onchange = () => this.show(this.live);
    byId("kind").onchange = byId("receiver").oninput = () => this.loadRecords();
    byId("export").onclick = () => this.exportTrace().catch((error) => this.note(error.message));
  }

  /** The next reading draws the open incident again, with that outline. */
  redraw(outline) {
    Object.assign(this, { outline, loadedFor: null });
  }

  show(live) {
    this.live = live;
    const range = Number(byId("range").value);
    const shown = live.incidents.filter((incident) => incident.until_s >= live.now_s - range)
      .sort((a, b) => b.from_s - a.from_s || a.node - b.node);
    const earliest = Math.min(Math.max(0, live.now_s - 60), ...shown.map((incident) => incident.from_s));
    const from = Number.isFinite(range) ? live.now_s - range : earliest;
    const older = live.has_older || live.incident_count > live.incidents.length;
    const nothing = live.incidents.length > 0 ? "None in that time." : "No timeouts and no tardy messages are on record.";
    byId("incident-count").textContent = (shown.length === 0 ? nothing : `${several(shown.length, "incident")}, by root cause.`) +
      (older ? " Older ones are left out: tagwarden incidents has them." : "");

    showTimeline(this.outline, shown, [from, live.now_s], this.chosen?.key, (incident) => this.choose(incident));
    sync(byId("incidents"), shown, (incident) => incident.key, makeRow, (row, incident) => this.fillRow(row, incident));
    oneTabStop(byId("incidents"));
    if (this.chosen && !this.asker.busy && this.loadedFor !== this.newsOfChosen()) this.loadRecords();
  }

  /** It changes when the open incident grows, gets another cause, or becomes part of another. */
  newsOfChosen() {
    return JSON.stringify(this.live.incidents.find(({ key }) => key === this.chosen.key) ?? this.live.incidents);
  }

  fillRow(row, incident) {
    row.onclick = () => this.choose(incident);
    row.setAttribute("aria-pressed", incident.key === this.chosen?.key);
    row.replaceChildren(
      html("b", {}, `${culprits(incident)}: `, html("span", { class: toneOf(incident) }, incident.cause)),
      html("span", { class: "quiet" }, wallTime(this.outline, incident.from_s)),
      html("span", { class: "quiet" }, counts(incident)),
      html("span", { class: "quiet far" }, duration(1000 * (incident.until_s - incident.from_s))));
  }

  choose(incident) {
    this.chosen = incident;
    byId("incident").hidden = false;
    byId("kind").value = incident.tardy > 0 ? "tardy" : "timeout";
    byId("receiver").value = "";
    this.showTitle();
    this.note("Asking…");
    this.showRecords([]);
    this.loadRecords();
    this.show(this.live);
  }

  /** Returns whether one was open. */
  close() {
    if (!this.chosen) return false;
    byId("incidents").querySelector("[aria-pressed=true]")?.focus();
    this.chosen = null;
    this.asker.ask(null);
    byId("incident").hidden = true;
    this.showRecords([]);
    this.onEdges([]);
    this.show(this.live);
    return true;
  }

  showTitle() {
    byId("incident-title").textContent = `${culprits(this.chosen)}: ${this.chosen.cause} (${counts(this.chosen)})${seatsOf(this.chosen)}`;
  }

  note(text) {
    byId("records-note").textContent = text;
  }

  loadRecords() {
    this.loadedFor = this.newsOfChosen();
    // A whole row may be pasted in.
    const receiver = byId("receiver").value.split("→").at(-1).trim();
    this.asker.ask({ key: this.chosen.key, kind: byId("kind").value, receiver });
  }

  showAnswer(answer) {
    if (answer.error) {
      this.loadedFor = null;
      return this.note(answer.error.message);
    }
    this.chosen = answer;
    this.showTitle();
    const all = this.asker.query.kind === "tardy" ? answer.tardy : answer.timeouts;
    const listed = answer.records.length;
    this.note(`${listed === mostRecords && listed < all ? "The first " : ""}${count(listed)} of ${count(all)}.`);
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
    oneTabStop(byId("records"));
  }

  async exportTrace() {
    const { key, from_s, timeouts, tardy } = this.chosen;
    const href = URL.createObjectURL(await (await ask("trace", { key })).blob());
    if (timeouts + tardy > mostTraced) this.note("That trace has only the first records. tagwarden incidents --trace has all.");
    html("a", { href, download: `incident-at-${Math.floor(from_s)}s.json` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }
}
