// Zones as blocks of nodes. Elements are kept between refreshes, so that hovering and keyboard focus survive.

import { count, element, groups, quiet, size } from "./format.js";

/** With more nodes than this, their names no longer fit on a screen, and each is drawn as a square. */
const NAMED_NODES = 60;

const map = document.querySelector("#map");
let shape = "";
let cells = new Map();
let tallies = new Map();
let pointedAt = null;

export function drawMap(members, failedDrives) {
  const isRemoved = (node) => node.intent === "remove" && node.state === "out" && !node.slots;
  const nodes = members.filter((node) => !isRemoved(node));
  const named = new Set(nodes.filter((node) => node.zone !== node.name).map((node) => node.zone));
  const zones = groups(nodes, (node) => (named.has(node.zone) ? node.zone : "each its own zone"));
  const newShape = nodes.map((node) => `${node.zone}/${node.name}`).join();
  if (newShape !== shape) build(zones, nodes.length > NAMED_NODES);
  shape = newShape;
  for (const [zone, inZone] of zones) {
    const up = inZone.filter((node) => node.state === "up").length;
    tallies.get(zone).textContent = `${up} of ${inZone.length} up`;
  }
  for (const node of nodes) paint(node, failedDrives.filter((drive) => drive.node === node.name).length);
  showDetail();
}

function build(zones, isDense) {
  [cells, tallies] = [new Map(), new Map()];
  const cell = ({ name }) => {
    const button = element("button", "", name);
    button.onpointerenter = button.onfocus = () => showDetail((pointedAt = name));
    return cells.set(name, button).get(name);
  };
  const block = ([zone, nodes]) => {
    const tally = tallies.set(zone, quiet("")).get(zone);
    return element("section", "zone", element("h3", "", zone, tally), element("div", "", ...nodes.map(cell)));
  };
  map.classList.toggle("dense", isDense);
  map.replaceChildren(...zones.map(block));
}

function paint(node, failed) {
  const cell = cells.get(node.name);
  cell.className = `node ${node.state}`;
  cell.classList.toggle("voter", Boolean(node.voter));
  cell.classList.toggle("leaving", node.intent !== "serve");
  cell.classList.toggle("ailing", failed > 0);
  cell.style.setProperty("--full", `${(100 * node.used_bytes) / (node.capacity_bytes || 1)}%`);
  cell.ariaLabel = describe(node, failed);
}

function describe(node, failed) {
  const facts = [
    node.name,
    node.state.replace("_", " "),
    { drain: "draining", remove: "being removed" }[node.intent],
    node.maintenance_reservation_left_seconds !== null && "reserved for maintenance",
    failed && count(failed, "failed drive"),
    node.voter && `${node.voter} voter`,
    node.address,
    `weight ${node.weight}`,
    count(node.slots, "slot"),
    node.stand_in_slots > 0 && `stands in for ${count(node.stand_in_slots, "slot")}`,
    node.capacity_bytes && `${size(node.used_bytes)} of ${size(node.capacity_bytes)}`,
  ];
  return facts.filter(Boolean).join(" · ");
}

function showDetail() {
  if (cells.has(pointedAt)) document.querySelector("#detail").textContent = cells.get(pointedAt).ariaLabel;
}
