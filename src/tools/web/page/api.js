// Anybody may be listening at a node's port once the node has gone, so the token is never sent or stored. The
// page shows a pass made from it, which opens one process of one node. That stays in this tab's storage.

export class Refused extends Error {}
export class Unanswered extends Error {}

/** A browser's own words for a lost connection say nothing to an operator. */
const reached = (promise) => promise.catch(() => Promise.reject(new Unanswered("The node that serves this page does not answer.")));

let token = null;
let address = null; // Of the node that the page came from. No pass is made for another.

export const mayBeLetIn = () => token !== null || sessionStorage.getItem("pass") !== null;
export const setPass = (pass) => sessionStorage.setItem("pass", pass);

export function setToken(text) {
  token = text.trim();
  sessionStorage.removeItem("pass");
}

export async function lookAtDoor() {
  const door = await reached(fetch("door", { signal: AbortSignal.timeout(10_000) }).then((response) => response.json()));
  address ??= door.address;
  return `${address} ${door.process}`;
}

async function makePass() {
  if (!isSecureContext) throw new Error("the page needs https, or an address on loopback");
  const bytes = (text) => new TextEncoder().encode(text);
  const key = await crypto.subtle.importKey("raw", bytes(token || " "), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const signature = new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes(await lookAtDoor())));
  setPass([...signature].map((byte) => byte.toString(16).padStart(2, "0")).join(""));
}

export async function ask(path, query = {}) {
  const send = () => reached(fetch(`api/${path}?${new URLSearchParams(query)}`.replaceAll("+", "%20"), {
    headers: { Authorization: `Bearer ${encodeURI(sessionStorage.getItem("pass"))}` },
    signal: AbortSignal.timeout(path === "live" ? 10_000 : 60_000),
  }));
  let response = sessionStorage.getItem("pass") === null ? null : await send();
  if (token !== null && (response === null || response.status === 401)) {
    await makePass();
    response = await send();
  }
  if (response.ok) return response;
  throw new (response.status === 401 ? Refused : Error)(await reached(response.text()));
}

export const askJson = async (path, query) => reached((await ask(path, query)).json());

/** Asks one question at a time, however fast they come. Only the answer to the newest is handed on. */
export class Asker {
  constructor(path, onAnswer) {
    Object.assign(this, { path, onAnswer, query: null, busy: false });
  }

  /** With null, no answer is wanted any more. */
  async ask(query) {
    this.query = query;
    if (this.busy || query === null) return;
    this.busy = true;
    const answer = await askJson(this.path, query).catch((error) => ({ error }));
    this.busy = false;
    if (this.query === query) this.onAnswer(answer);
    else this.ask(this.query);
  }
}
