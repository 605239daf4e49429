// Incidents on a line of time, in one lane for each node that is blamed.

import { byId, svg } from "./dom.js";
import { clip, wallTime } from "./format.js";

const laneHeight = 18;
const mostLanes = 8;
const left = 96;

export const toneOf = ({ cause }) => (["down", "unreachable", "stalled"].includes(cause) ? "bad" : "warn");

export const culprits = ({ node_name, other_nodes }) => [node_name, ...other_nodes].join(" and ");

export function showTimeline(outline, incidents, [from, until], chosen, onChoose) {
  const timeline = byId("timeline");
  const width = timeline.clientWidth - left;
  const x = (seconds) => left + width * Math.max(0, Math.min(1, (seconds - from) / (until - from)));
  const blamed = [...new Set(incidents.map((incident) => incident.node))];
  const lanes = blamed.slice(0, blamed.length > mostLanes ? mostLanes - 1 : mostLanes).sort((a, b) => a - b);
  const names = lanes.map((node) => outline.nodes[node]);
  if (lanes.length < blamed.length) names.push(`${blamed.length - lanes.length} others`);
  if (names.length === 0) names.push("all nodes");
  const middle = (lane) => ((lane < 0 ? lanes.length : lane) + 0.5) * laneHeight;
  const anchors = width < 700 ? ["start", "end"] : ["start", "middle", "middle", "middle", "end"];
  const bottom = names.length * laneHeight;

  timeline.setAttribute("height", bottom + 16);
  timeline.replaceChildren(
    svg("g", { class: "axis" },
      names.flatMap((name, lane) => [
        svg("text", { y: middle(lane) + 4 }, clip(name, 13)),
        svg("line", { class: "rule", x1: left, x2: left + width, y1: middle(lane), y2: middle(lane) })]),
      anchors.map((anchor, place) => svg("text",
        { x: left + (width * place) / (anchors.length - 1), y: bottom + 12, "text-anchor": anchor },
        wallTime(outline, from + ((until - from) * place) / (anchors.length - 1))))),
    ...incidents.map((incident) => {
      const length = Math.max(6, x(incident.until_s) - x(incident.from_s));
      return svg("rect", {
        class: `${toneOf(incident)} ${incident.key === chosen ? "chosen" : ""}`,
        x: Math.min(x(incident.from_s), left + width - length - 1), width: length,
        y: middle(lanes.indexOf(incident.node)) - 6, height: 12, rx: 3,
        onpointerdown: () => onChoose(incident),
      }, svg("title", {}, `${culprits(incident)}: ${incident.cause}`));
    }));
}
