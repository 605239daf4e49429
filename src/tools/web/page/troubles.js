// Why the federation is not healthy, in the words of `tagwarden status`.

import { byId, html, replace, sync } from "./dom.js";
import { count } from "./format.js";
import { explain } from "./why.js";

const mostShown = 6;

function fill(item, { text, advice, federate }) {
  const [words, button] = item.children;
  replace(words, html("p", {}, text), advice && html("p", { class: "quiet" }, `To do: ${advice}`));
  button.hidden = !federate;
  button.title = federate ?? "";
  button.onclick = () => {
    explain(federate);
    byId("why").scrollIntoView({ block: "center" });
  };
}

export function showTroubles(troubles) {
  byId("troubles").hidden = troubles.length === 0;
  byId("trouble-count").textContent = troubles.length > mostShown
    ? `The first ${mostShown} of ${count(troubles.length)}. tagwarden status --all has the rest.` : "";
  sync(byId("trouble-list"), troubles.slice(0, mostShown), (_, place) => place,
    () => html("li", {}, html("div"), html("button", { class: "action" }, "Why?")), fill);
}
