// What stands in place of the figures while there is no fresh reading.

import { byId, html, replace } from "./dom.js";

/** `elsewhere` is from the last reading. Each link has a pass for that node. */
export function showSilence(outline, cause, elsewhere) {
  const link = ({ node, address, pass }) =>
    html("a", { class: "action", href: `${location.protocol}//${address}/#pass=${pass}` }, outline.nodes[node]);
  byId("silence").hidden = false;
  replace(byId("silence"),
    html("h2", { class: "bad" }, `No news from ${outline?.nodes[outline.served_by] ?? "this node"}, which serves this page`),
    html("p", {}, `${cause} Nothing is known of how the federation is now. The page goes on trying.`),
    elsewhere.length > 0 && html("p", {}, "Open it at another node: ", elsewhere.map(link)));
}
