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

/** The sets of classes that no connection joins, that with the tightest budget first. */
function partsOf(classes, edges, budgets) {
  const parts = classes.map((_, id) => [id]);
  for (const { from, to } of edges) {
    const [one, other] = [parts[from], parts[to]];
    if (one === other) continue;
    one.push(...other);
    for (const id of other) parts[id] = one;
  }
  const tightest = (part) =>
    Math.min(Number.MAX_VALUE, ...part.flatMap((id) => classes[id].budgets.map((budget) => budgets[budget].within_ms)));
  return [...new Set(parts)].sort((a, b) => tightest(a) - tightest(b));
}

/** Gives each class's centre, and for each edge the centres that it passes, from left to right. */
export function layOut({ classes, edges, budgets }) {
  // Each part settles alone, since parts that shared columns would push each other ever further apart.
  const parts = partsOf(classes, edges, budgets).map((ids) => ({ ids, columns: [] }));
  const partOf = new Map(parts.flatMap((part) => part.ids.map((id) => [id, part])));
  const put = (id, column, height) => {
    const items = (partOf.get(id).columns[column] ??= []);
    const x = margin + column * (box.width + gap.column) + box.width / 2;
    items.push({ column, x, y: items.length * box.height, height, neighbours: [] });
    return items.at(-1);
  };
  const places = columnsOf(classes, edges).map((column, id) => put(id, column, box.height));
  const routes = edges.map((edge) => {
    const [left, right] = [places[edge.from], places[edge.to]].sort((a, b) => a.column - b.column);
    const route = [left];
    for (let column = left.column + 1; column < right.column; ++column) route.push(put(edge.from, column, slotHeight));
    route.push(right);
    for (let step = 1; step < route.length && left.column !== right.column; ++step) {
      route[step].neighbours.push(route[step - 1]);
      route[step - 1].neighbours.push(route[step]);
    }
    return route;
  });

  let bottom = 4 - gap.row;
  for (const { columns } of parts) {
    for (let pass = 0; pass < 30; ++pass) columns.forEach(settle);
    const items = columns.flat();
    const shift = bottom + gap.row - Math.min(...items.map((item) => item.y - item.height / 2));
    for (const item of items) item.y += shift;
    bottom = Math.max(...items.map((item) => item.y + item.height / 2));
  }
  return { places, routes, width: Math.max(...places.map(({ x }) => x)) + box.width / 2 + margin, height: bottom + 10 };
}
