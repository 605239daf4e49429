// Builds elements. Strings only ever become text nodes or attribute values, so a name is never markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element[name] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child));
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Gives `parent` one child for each item. Children are kept by key, so focus and clicks outlive a refresh. */
export function sync(parent, items, keyOf, make, update) {
  const old = new Map([...parent.children].map((child) => [child.dataset.key, child]));
  const wanted = items.map((item, place) => {
    const key = String(keyOf(item, place));
    const child = old.get(key) ?? make();
    child.dataset.key = key;
    update(child, item, place);
    old.delete(key);
    return child;
  });
  for (const child of old.values()) child.remove();
  let next = parent.firstChild;
  for (const child of wanted) {
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

/** Leaves `parent` alone if it already has that content, so that focus and selected text outlive a refresh. */
export function replace(parent, ...children) {
  const wanted = children.flat().filter((child) => child);
  const same = wanted.length === parent.children.length &&
    wanted.every((child, place) => child.isEqualNode(parent.children[place]));
  if (!same) parent.replaceChildren(...wanted);
}

/** Makes the buttons in `list` one tab stop, in which the arrow keys move. Call it whenever they change. */
export function oneTabStop(list) {
  const buttons = [...list.querySelectorAll("button, [role=button]")];
  const stopAt = (stop) => buttons.forEach((button) => button.setAttribute("tabindex", button === stop ? 0 : -1));
  stopAt(buttons.find((button) => button === document.activeElement) ??
    list.querySelector("[aria-pressed=true]") ?? list.querySelector("[tabindex='0']") ?? buttons[0]);
  list.onkeydown = (event) => {
    const step = { ArrowUp: -1, ArrowLeft: -1, ArrowDown: 1, ArrowRight: 1, PageUp: -10, PageDown: 10,
      Home: -Infinity, End: Infinity }[event.key];
    if (!step || event.altKey) return;
    event.preventDefault();
    const next = buttons[Math.max(0, Math.min(buttons.length - 1, buttons.indexOf(event.target) + step))];
    stopAt(next);
    next?.focus();
  };
}
