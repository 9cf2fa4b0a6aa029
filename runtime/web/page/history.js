// The guests' I/O over time, beside the cluster's events. The address names the span, and the disk if it is one disk's.

import { drawCharts } from "./charts.js";
import { concerns, drawDisk, mayConcern } from "./disk.js";
import { element, fill, period, quiet } from "./format.js";
import { ask } from "./poll.js";

const REFRESH_MS = 10000;
const RETRY_MS = 1000;

const query = new URLSearchParams(location.search);

export async function startHistory() {
  if (query.has("name")) return;
  const disk = query.get("disk");
  // A disk's page is opened to look back, and the overview to watch.
  if (!query.has("span")) query.set("span", disk === null ? "minutes" : "day");
  document.body.classList.toggle("of-disk", disk !== null);
  for (const link of document.querySelectorAll("#spans a")) {
    link.search = new URLSearchParams({ ...Object.fromEntries(query), span: link.dataset.span });
    if (link.dataset.span === query.get("span")) link.ariaCurrent = "page";
  }
  for (;;) {
    const { answer } = await ask(`history?${query}`);
    if (answer && disk !== null) drawDisk(disk, answer);
    if (answer?.steps.length) draw(answer);
    await new Promise((resume) => setTimeout(resume, answer ? REFRESH_MS : RETRY_MS));
  }
}

function draw(history) {
  drawCharts(history, history.events.filter((event) => !history.disk || mayConcern(history.disk, event)));
  const item = (event) => {
    const when = element("time", "", event.times ? period(event.times) : "");
    const note = history.disk && concerns(history.disk, event) ? [quiet(" · has copies of this disk")] : [];
    const made = element("li", event.tone, when, element("i", ""), element("span", "", event.text, ...note));
    return Object.assign(made, { title: `epoch ${event.epoch}` });
  };
  fill("#events", history.events.map(item), "None in this time.");
}
