// The entry point: polls for the overview, and hands it to each part of the page.

import { startHistory } from "./history.js";
import { poll } from "./poll.js";
import { drawMap } from "./map.js";
import { drawPanels } from "./panels.js";
import { startTables } from "./tables.js";
import { clock } from "./format.js";

function show({ refusal, source, isStale = false }) {
  document.querySelector("#refusal").hidden = !refusal;
  document.querySelector("#refusal-reason").textContent = refusal ? `${refusal}.` : "";
  document.querySelector("#source").textContent = source ?? "";
  document.body.classList.toggle("stale", isStale);
  if (!isStale) document.querySelector("main").hidden = Boolean(refusal);
}

startTables();
let history;
poll({
  onOverview(overview) {
    show({ source: `${overview.from} · version ${overview.version} · ${clock(overview.time)}` });
    document.title = overview.status.health === "ok" ? "Paddock" : `Paddock: ${overview.status.health}`;
    drawMap(overview.nodes, overview.failed_drives);
    drawPanels(overview);
    // The charts take their width from their cards, which are shown only now.
    history ??= startHistory();
  },
  onRefusal: (refusal) => show({ refusal }),
  onSilence: (latest) =>
    show({ source: latest ? `No answer since ${clock(latest.time)}. Still trying.` : "No answer yet.", isStale: true }),
});
