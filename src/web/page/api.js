// The token stays in this tab's storage, which no other port or site can read.

export class Refused extends Error {}

export const hasToken = () => sessionStorage.getItem("token") !== null;
export const setToken = (token) => sessionStorage.setItem("token", token.trim());

export async function ask(path, query = {}) {
  const response = await fetch(`api/${path}?${new URLSearchParams(query)}`.replaceAll("+", "%20"), {
    headers: { Authorization: `Bearer ${encodeURI(sessionStorage.getItem("token"))}` },
    signal: AbortSignal.timeout(path === "live" ? 10_000 : 60_000),
  });
  if (response.ok) return response;
  throw new (response.status === 401 ? Refused : Error)(await response.text());
}

export const askJson = async (path, query) => (await ask(path, query)).json();
