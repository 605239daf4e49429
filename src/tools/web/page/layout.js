// Puts classes in columns from the sources to the sinks. An edge that passes columns gets a slot in each, so
// that it runs between their boxes.

export const box = { width: 188, height: 58 };
const gap = { column: 76, row: 20 };
const slotHeight = 2;
const margin = 28;

/** Senders first, by the connections that have no delay. The planner's ranks settle a cycle. */
function columnsOf(classes, edges) {
  const order = classes.map((_, id) => id).sort((a, b) => classes[a].rank - classes[b].rank);
  const senders = classes.map(() => []);
  for (const edge of edges) {
    if (!edge.delayed || classes[edge.from].rank < classes[edge.to].rank) senders[edge.to].push(edge.from);
  }
  const column = [];
  for (const id of order) column[id] = Math.max(-1, ...senders[id].map((sender) => column[sender] ?? -1)) + 1;
  // A source stands just before its first reader.
  for (const id of order.filter((one) => senders[one].length === 0)) {
    const readers = edges.filter((edge) => edge.from === id && edge.to !== id).map((edge) => column[edge.to]);
    if (readers.length > 0) column[id] = Math.max(0, Math.min(...readers) - 1);
  }
  return column;
}

const mean = (numbers) => numbers.reduce((sum, number) => sum + number, 0) / numbers.length;

/** Moves each item towards its neighbours, as far as the others in its column allow. */
function settle(items) {
  for (const item of items) item.wish = item.neighbours.length ? mean(item.neighbours.map(({ y }) => y)) : item.y;
  items.sort((a, b) => a.wish - b.wish);
  let free = -Infinity;
  for (const item of items) {
    item.y = Math.max(item.wish, free + item.height / 2);
    free = item.y + item.height / 2 + gap.row;
  }
  const drift = mean(items.map((item) => item.y - item.wish));
  for (const item of items) item.y -= drift;
}

/** Gives each class's centre, and for each edge the centres that it passes, from left to right. */
export function layOut({ classes, edges }) {
  const columns = [];
  const put = (column, height) => {
    const items = (columns[column] ??= []);
    const x = margin + column * (box.width + gap.column) + box.width / 2;
    items.push({ column, x, y: items.length * box.height, height, neighbours: [] });
    return items.at(-1);
  };
  const places = columnsOf(classes, edges).map((column) => put(column, box.height));
  const routes = edges.map((edge) => {
    const [left, right] = [places[edge.from], places[edge.to]].sort((a, b) => a.column - b.column);
    const route = [left];
    for (let column = left.column + 1; column < right.column; ++column) route.push(put(column, slotHeight));
    route.push(right);
    for (let step = 1; step < route.length && left.column !== right.column; ++step) {
      route[step].neighbours.push(route[step - 1]);
      route[step - 1].neighbours.push(route[step]);
    }
    return route;
  });
  for (let pass = 0; pass < 30; ++pass) columns.forEach(settle);

  const all = columns.flat();
  const top = Math.min(...all.map((item) => item.y - item.height / 2)) - 4;
  for (const item of all) item.y -= top;
  return {
    places, routes,
    width: Math.max(...all.map((item) => item.x)) + box.width / 2 + margin,
    height: Math.max(...all.map((item) => item.y + item.height / 2)) + 10,
  };
}
