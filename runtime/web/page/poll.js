// Asks for the overview once a second. The node that served the page may be among those that are
// rebooting, so when it has no answer, or no quorum, the others are tried on the same port. A relay
// does that by itself.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;

const home = location.origin + location.pathname;
let base = home;

/** The web token arrives in the URL's fragment, which browsers never send to a server. It is moved from the
    address bar into this tab's storage. */
function takeToken() {
  if (location.hash) {
    sessionStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", location.pathname + location.search);
  }
  return sessionStorage.getItem("token") ?? "";
}

export async function ask(path) {
  if (!isSecureContext) return { refusal: "this page is not shown over a network without encryption" };
  const headers = { authorization: `Bearer ${takeToken()}` };
  try {
    const response = await fetch(new URL(path, base), { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (response.status === 401) return { refusal: (await response.json()).message };
    return response.ok ? { answer: await response.json() } : {};
  } catch {
    return {};
  }
}

const hostOf = (node) => node.address.replace(/:\d+$/, "");

/** Where to ask next. Behind a tunnel or a proxy the page keeps its origin, so that the token never travels
    unencrypted. Otherwise the cluster runs on this machine, and any node that is up will do. */
function nextOrigin({ nodes }) {
  const running = nodes.filter((node) => node.state === "up");
  const isDirect = location.protocol === "http:" && nodes.some((node) => hostOf(node) === location.hostname);
  if (!isDirect || !running.length) return home;
  return `http://${hostOf(running[Math.floor(Math.random() * running.length)])}:${location.port}/`;
}

export async function poll({ onOverview, onRefusal, onSilence }) {
  let latest = null;
  for (;;) {
    const { answer: overview, refusal } = await ask("overview");
    const isOlder = overview && !overview.status.quorum && overview.status.epoch < latest?.status.epoch;
    if (refusal && base === home) onRefusal(refusal);
    else if (overview && !isOlder) onOverview((latest = overview));
    else onSilence(latest);
    if (latest && !overview?.status.quorum) base = base === home ? nextOrigin(latest) : home;
    await new Promise((resume) => setTimeout(resume, POLL_INTERVAL_MS));
  }
}
