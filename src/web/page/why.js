// `tagwarden why`, for one federate.

import { askJson } from "./api.js";
import { byId, html } from "./dom.js";

let asked = 0;

function describe({ federate, state, chain, cause }) {
  return [
    html("h3", {}, `${federate}: ${state.replace("_", " ")}`),
    html("ol", {}, chain.map((link) => html("li", {}, html("b", {}, link.federate), ` ${link.node ? `on ${link.node} ` : ""}${link.text}`))),
    cause && html("p", { class: "warn" }, `Cause: ${cause.text}.`),
    cause && html("p", {}, `To do: ${cause.advice}`),
  ].filter((part) => part);
}

export async function explain(federate) {
  const turn = ++asked;
  byId("why-name").value = federate;
  byId("why").hidden = false;
  byId("why").replaceChildren(html("p", { class: "quiet" }, "Asking…"));
  const parts = await askJson("why", { federate })
    .then(describe, (error) => [html("p", { class: "bad" }, error.message)]);
  if (turn === asked) byId("why").replaceChildren(...parts);
}

byId("why-form").onsubmit = (event) => {
  event.preventDefault();
  explain(byId("why-name").value.trim());
};
