// The parts that are words and bars: the verdict, what is under way, and the disks.

import { count, diskLink, element, figure, fill, groups, latency, number, quiet, row, size, span, sum, who } from "./format.js";

/** The cluster logs the grace used in steps, so its figure can be this much too long. */
const GRACE_STEP_SECONDS = 12;
const TONES = {
  stalled: /^(NO_QUORUM|NO_LEASES|AWAITING_FORCE_QUORUM|DATA_LOST|DISKS_STALLED)$/,
  warning: /^(NODES_|DRIVES_|ROLLBACK_|NEAR_|TOO_|RECOVERY_|WRITES_)/,
};

const toneOf = (text) => Object.keys(TONES).find((tone) => TONES[tone].test(text)) ?? "busy";

let graceEnds = new Map();
let mostToMove = 0;

export function drawPanels(overview) {
  const { status, nodes, guests, failed_drives } = overview;
  Object.assign(document.querySelector("#verdict"), { className: status.health, textContent: status.verdict });
  fill("#figures", figures(status));
  fill("#exceptions", status.exceptions.map(exception));
  const underWay = [...countdowns(overview), ...catchUps(nodes), ...recovery(status)];
  fill("#progress", underWay, "Nothing. No node is away, and no data has to move.");
  document.querySelector("#failed").hidden = !failed_drives.length;
  fill("#failed-drives", failed_drives.map(failedDrive));
  const [, p99] = guests.latency_seconds;
  document.querySelector("#latency-now").textContent = p99 ? `now 99% within ${latency(p99)}` : "";
  const copied = status.copied_bytes_per_second;
  document.querySelector("#copying-now").textContent = copied >= 1024 ? `drives now copy ${size(copied)}/s` : "";
  fill("#busiest", busiest(guests.busiest), "No requests were answered just now.");
  const stuck = stalled(overview);
  document.querySelector("#stalled").hidden = !stuck.length;
  fill("#stalled-disks", stuck);
}

function bar(tone, share, left, right) {
  const gauge = element("div", "bar");
  gauge.style.setProperty("--share", `${100 * share}%`);
  return element("li", tone, row(left, right), gauge);
}

function figures({ epoch, nodes, drives, slots, voters, disks, writable_bytes, provisioned_bytes }) {
  const voting = voters.filter(({ state }) => state === "leading" || state === "voting").length;
  return [
    figure("Nodes up", number(nodes.up), `of ${number(sum(Object.values(nodes), Number))}`),
    figure("Drives up", number(drives.up), drives.failed ? `and ${number(drives.failed)} failed` : ""),
    figure("Slots with three copies", number(slots.in_use - slots.degraded), `of ${number(slots.in_use)}`),
    figure("Disks", number(disks), `with ${size(provisioned_bytes)}`),
    figure("Can still be written", size(writable_bytes)),
    figure("Voters active", voting, `of ${voters.length}`),
    figure("Epoch", number(epoch)),
  ];
}

function exception({ code, message, next }) {
  return element("li", toneOf(code), element("code", "", code), element("span", "", message), quiet(`Next: ${next}`));
}

function failedDrive({ name, path, serial, slots }) {
  const place = quiet(serial ? `${path}, serial ${serial}` : path);
  return element("li", "", row([name], slots ? `${count(slots, "slot")} to recover` : "its data is elsewhere"), place);
}

function countdowns({ nodes, status }) {
  const now = performance.now() / 1000;
  const away = nodes.filter((node) => node.state === "away");
  const end = ({ name, grace_left_seconds }) => {
    const [logged, guessed] = [now + grace_left_seconds, graceEnds.get(name)];
    // The grace period does not run while there is no quorum.
    return status.quorum && guessed < logged && logged < guessed + GRACE_STEP_SECONDS ? guessed : logged;
  };
  graceEnds = new Map(away.map((node) => [node.name, end(node)]));
  return groups(away, (node) => node.zone).map(([, inZone]) => {
    const left = Math.min(...inZone.map((node) => graceEnds.get(node.name))) - now;
    return bar("warning", left / inZone[0].grace_seconds, [who(inZone), quiet(" away")], `${span(left)} of grace`);
  });
}

function catchUps(nodes) {
  const rejoining = nodes.filter((node) => node.state === "catching_up");
  return groups(rejoining, (node) => node.zone).map(([, inZone]) => {
    const [behind, held] = [sum(inZone, (node) => node.slots_behind), sum(inZone, (node) => node.slots)];
    return bar("busy", 1 - behind / (held || 1), [who(inZone), quiet(" catching up")], `${count(behind, "slot")} left`);
  });
}

function recovery({ bytes_to_move, seconds_to_move, slots }) {
  mostToMove = bytes_to_move || slots.moving ? Math.max(mostToMove, bytes_to_move, 1) : 0;
  if (!mostToMove) return [];
  const eta = seconds_to_move ? `, about ${span(seconds_to_move)}` : "";
  const what = slots.moving ? ["Moving", quiet(` ${count(slots.moving, "slot")}`)] : ["Rebuilding"];
  return [bar("busy", 1 - bytes_to_move / mostToMove, what, `${size(bytes_to_move)} left${eta}`)];
}

const withGateway = ({ name, gateway }) => [diskLink(name), quiet(gateway ? ` on ${gateway}` : "")];

export function busiest(disks) {
  const moved = (disk) => disk.read_bytes_per_second + disk.written_bytes_per_second;
  const load = (disk) => disk.operations_per_second + moved(disk) / 32768;
  return disks.map((disk) => {
    const rate = `${number(disk.operations_per_second)} ops${moved(disk) ? ` and ${size(moved(disk))}` : ""} a second`;
    return bar("ok", load(disk) / (load(disks[0]) || 1), withGateway({ name: disk.name, gateway: disk.host }), rate);
  });
}

/** First those whose guests are waiting, for whatever reason; then those that have too few replicas. */
function stalled({ guests: { waiting }, status, stalled_disks }) {
  const lacking = status.exceptions.find(({ code }) => code === "DISKS_STALLED")?.names ?? [];
  const idle = lacking.filter((name) => !waiting.some((disk) => disk.name === name)).slice(0, 5);
  const rows = [
    ...waiting.map((disk) => row(withGateway(disk), `waiting for ${span(disk.score / 1000)}`)),
    ...idle.map((name) => row([diskLink(name)], "too few copies")),
  ];
  if (stalled_disks > rows.length) rows.push(quiet(`${number(stalled_disks)} in all have too few copies`));
  return rows.map((each) => element("li", "", each));
}
