// The searchable tables. The address names the table, the search and the page, so that a view can be reloaded or linked to.

import { diskLink, element, number } from "./format.js";
import { ask } from "./poll.js";

const REFRESH_MS = 5000;
const TYPING_PAUSE_MS = 200;

const query = new URLSearchParams(location.search);
const find = (selector) => document.querySelector(`#table ${selector}`);
let timer = 0;

export function startTables() {
  for (const link of document.querySelectorAll("header nav a")) {
    if (new URL(link.href).searchParams.get("name") === (query.has("disk") ? "disks" : query.get("name"))) link.ariaCurrent = "page";
  }
  if (!query.has("name")) return;
  document.body.classList.add("tabular");
  const [search, page] = [find("input"), () => Number(query.get("page"))];
  search.value = query.get("search") ?? "";
  search.oninput = () => change({ search: search.value, page: 0 }, TYPING_PAUSE_MS);
  find("#previous").onclick = () => change({ page: Math.max(page() - 1, 0) }, 0);
  find("#next").onclick = () => change({ page: page() + 1 }, 0);
  refreshIn(0);
}

function change(parameters, delay) {
  for (const [name, value] of Object.entries(parameters)) query.set(name, value);
  history.replaceState(null, "", `?${query}`);
  refreshIn(delay);
}

function refreshIn(delay) {
  clearTimeout(timer);
  const mine = (timer = setTimeout(async () => {
    const { answer } = await ask(`table?${query}`);
    // The search may have changed meanwhile.
    if (mine !== timer) return;
    if (answer) draw(answer);
    else find("#range").textContent = "No answer. Still trying.";
    refreshIn(REFRESH_MS);
  }, delay));
}

function draw({ columns, rows, skipped, has_more }) {
  const isTrouble = (text, column) => ["State", "Outcome"].includes(columns[column]) && !["up", "ok"].includes(text);
  const content = (text, column) => (query.get("name") === "disks" && column === 0 ? diskLink(text) : text);
  const cell = (text, column) => Object.assign(element("td", isTrouble(text, column) ? "warning" : "", content(text, column)), { title: text });
  const body = element("tbody", "", ...rows.map((row) => element("tr", "", ...row.map(cell))));
  find("thead").replaceChildren(element("tr", "", ...columns.map((name) => element("th", "quiet", name))));
  // A refresh that changes nothing leaves selected text selected.
  if (!body.isEqualNode(find("tbody"))) find("tbody").replaceWith(body);
  find("#range").textContent = rows.length ? `${number(skipped + 1)} to ${number(skipped + rows.length)}` : "Nothing found";
  find("#previous").disabled = !skipped;
  find("#next").disabled = !has_more;
}
