// The latest changes of leader, and why each happened.

import { byId, html } from "./dom.js";
import { wallTime } from "./format.js";

export function showTakeovers(outline, takeovers) {
  byId("takeovers").hidden = takeovers.length === 0;
  byId("takeover-list").replaceChildren(...takeovers.map(({ at_ns, shard, from, to, cause }) =>
    html("p", {},
      html("span", { class: "quiet" }, `${wallTime(outline, at_ns / 1e9)} `),
      `Shard ${shard} went from ${from} to ${to}: `,
      html("span", { class: cause === "handed over" ? "quiet" : "warn" }, cause))));
}
