// Numbers as people read them, and the one way in which the page makes elements.

/** Children become text or nodes, never markup, so no name can inject any. */
export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

export const quiet = (text) => element("span", "quiet", text);

export const row = (left, right) => element("div", "row", element("span", "", ...left), element("span", "", right));
export const diskLink = (name) => Object.assign(element("a", "", name), { href: `?${new URLSearchParams({ disk: name })}` });
export const figure = (name, value, rest = "") =>
  element("div", "", element("dt", "", name), element("dd", "", element("b", "", value), quiet(` ${rest}`)));

/** Leaves an unchanged list alone, so that its text can be selected. */
export function fill(selector, items, otherwise) {
  const list = document.querySelector(selector);
  const children = items.length || !otherwise ? items : [element("li", "quiet", otherwise)];
  const isSame = children.length === list.children.length && children.every((it, at) => it.isEqualNode(list.children[at]));
  if (!isSame) list.replaceChildren(...children);
}

const short = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, useGrouping: false });

export const number = (value) => Math.round(value).toLocaleString("en");
export const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
export const clock = (time) => new Date(time * 1000).toLocaleTimeString("en-GB");
export const date = (time) => new Date(time * 1000).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });
export const period = ([start, end]) => (end - start < 5 ? clock(start) : `${clock(start)} to ${clock(end)}`);

export function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(Math.max(Math.floor(Math.log2(bytes) / 10), 0), units.length - 1);
  return `${short.format(bytes / 1024 ** power)} ${units[power]}`;
}

export function latency(seconds) {
  if (seconds >= 1) return `${short.format(seconds)} s`;
  return seconds >= 1e-3 ? `${short.format(seconds * 1e3)} ms` : `${short.format(seconds * 1e6)} µs`;
}

export function span(seconds) {
  const whole = Math.max(Math.round(seconds), 0);
  const [hours, minutes] = [Math.floor(whole / 3600), Math.floor(whole / 60) % 60];
  if (hours) return `${hours}h ${minutes}m`;
  return minutes ? `${minutes}m ${String(whole % 60).padStart(2, "0")}s` : `${whole}s`;
}

/** "n1", or "10 nodes in z2". */
export const who = (nodes) => (nodes.length === 1 ? nodes[0].name : `${nodes.length} nodes in ${nodes[0].zone}`);

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

/** Pairs of a key and its items, with z9 before z10. */
export function groups(items, key) {
  const found = new Map();
  for (const item of items) found.set(key(item), [...(found.get(key(item)) ?? []), item]);
  return [...found].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
}
