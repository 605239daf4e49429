// `tagwarden why`, for one federate. It is asked again for as long as its answer is open.

import { Asker, Unanswered } from "./api.js";
import { byId, html, replace } from "./dom.js";
import { duration } from "./format.js";

const askEveryMs = 2000;
const oldAfterMs = 5000;

let answeredAt = null;
let justOpened = false;

function describe({ error, federate, state, chain, cause }) {
  if (error) return [html("p", { class: "bad" }, error.message)];
  return [
    html("h3", {}, `${federate}: ${state.replace("_", " ")}`),
    html("ol", {}, chain.map((link) => html("li", {}, html("b", {}, link.federate), ` ${link.node ? `on ${link.node} ` : ""}${link.text}`))),
    cause && html("p", { class: "warn" }, `Cause: ${cause.text}.`),
    cause && html("p", {}, `To do: ${cause.advice}`),
  ];
}

const asker = new Asker("why", (answer) => {
  answeredAt = answer.error instanceof Unanswered ? null : Date.now();
  replace(byId("why-answer"), describe(answer));
  if (justOpened) byId("why").scrollIntoView({ block: "nearest" });
  justOpened = false;
  showAge();
});

function showAge() {
  const age = Date.now() - answeredAt;
  const old = answeredAt !== null && age > oldAfterMs;
  byId("why-answer").classList.toggle("old", old);
  byId("why-age").textContent = answeredAt === null ? "Asking…"
    : old ? `This answer is ${duration(1000 * Math.round(age / 1000))} old. Asking again…` : "Kept up to date";
}

function forgetWhy() {
  answeredAt = null;
  replace(byId("why-answer"));
  showAge();
}

/** An answer on its way may be as old as the one shown, so it is asked for anew. That none came stays true. */
export function withdrawWhy() {
  if (asker.busy) asker.ask(asker.query && { ...asker.query });
  if (answeredAt !== null) forgetWhy();
}

export function refreshWhy() {
  if (!asker.busy && Date.now() - answeredAt >= askEveryMs) asker.ask(asker.query);
  showAge();
}

export function explain(federate) {
  byId("why-name").value = federate;
  byId("why").hidden = false;
  forgetWhy();
  justOpened = true;
  byId("why").scrollIntoView({ block: "nearest" });
  asker.ask({ federate });
}

export function closeWhy() {
  if (byId("why").contains(document.activeElement)) byId("why-name").focus();
  byId("why").hidden = true;
  asker.ask(null);
}

byId("why-close").onclick = closeWhy;
byId("why-form").onsubmit = (event) => {
  event.preventDefault();
  explain(byId("why-name").value.trim());
};
