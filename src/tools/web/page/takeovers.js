// Each shard whose lead went to another node, and why.

import { byId, html, sync } from "./dom.js";
import { wallTime } from "./format.js";

export function showTakeovers(outline, takeovers) {
  byId("takeovers").hidden = takeovers.length === 0;
  sync(byId("takeover-list"), takeovers, ({ at_s, shard }) => `${shard}@${at_s}`, () => html("p"),
    (line, { at_s, shard, from, to, cause }) => {
      line.textContent ||= `${wallTime(outline, at_s)} · shard ${shard} from ${from} to ${to}: ${cause}`;
    });
}
