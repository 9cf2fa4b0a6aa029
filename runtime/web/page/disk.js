// One disk's page: what slowed it, where its copies are, and its snapshots.

import { busiest } from "./panels.js";
import { count, date, element, figure, fill, latency, number, period, quiet, row, size } from "./format.js";

/** A guest does not notice a shorter wait. */
const SLOW_SECONDS = 0.1;
const LIMITED_SHARE = 0.05;
const PERIODS_SHOWN = 3;
/** A failure is logged only some seconds after it has happened. */
const NOTICE_SECONDS = 15;
const BACKUP_SNAPSHOT = /^auto\.(.+)\.\d{8}T/;

export const concerns = (disk, event) =>
  event.names.some((name) => disk.replicas.some((replica) => replica.name === name.split("/")[0]));
/** An event of many hosts names only three of them. */
export const mayConcern = (disk, event) => concerns(disk, event) || event.names.includes("more");

export function drawDisk(name, history) {
  const { disk } = history;
  document.querySelector("#disk-name").textContent = disk ? disk.name : `There is no disk named ${name}.`;
  document.body.classList.toggle("missing", !disk);
  if (!disk) return;
  fill("#disk-facts", facts(disk));
  fill("#findings", findings(history));
  fill("#replicas", disk.replicas.map(replica));
  fill("#neighbours", busiest(disk.neighbours), "None is busy just now.");
  fill("#snapshots", disk.snapshots.toReversed().map(snapshot), "None.");
}

function facts({ limits, labels, attached_to, snapshots, ...disk }) {
  const bounds = [
    limits.operations_per_second && `${number(limits.operations_per_second)} ops/s`,
    limits.bytes_per_second && `${size(limits.bytes_per_second)}/s`,
  ];
  const use = disk.migrating_to ? `migrating to ${disk.migrating_to}` : disk.in_use ? "in use" : "not in use";
  const backup = snapshots.findLast(({ name }) => BACKUP_SNAPSHOT.test(name));
  const named = Object.entries(labels ?? {}).map(([key, value]) => `${key}=${value}`);
  return [
    figure("Size", size(disk.size), disk.used_bytes == null ? "" : `${size(disk.used_bytes)} used`),
    figure("Host", attached_to ?? "none", attached_to ? use : ""),
    figure("Limits", bounds.filter(Boolean).join(", ") || "none"),
    figure("Last backup begun", backup ? date(backup.created) : "none", backup?.name.match(BACKUP_SNAPSHOT)[1]),
    ...(disk.pool ? [figure("Pool", disk.pool)] : []),
    ...(disk.clone_of ? [figure("Clone of", disk.clone_of)] : []),
    ...(named.length ? [figure("Labels", "", named.join(", "))] : []),
  ];
}

/** Each run of slow steps, with what may explain it. */
function findings({ steps, step_seconds, events, disk }) {
  const known = steps.filter(({ io }) => io?.longest);
  if (!known.length) return [element("li", "quiet", "No request is on record for this time.")];
  const runs = [];
  for (const { time, io } of known.filter(({ io }) => io.longest >= SLOW_SECONDS || io.limited >= LIMITED_SHARE)) {
    if (runs.at(-1)?.times[1] !== time) runs.push({ times: [time, time], longest: 0, limited: 0 });
    const run = runs.at(-1);
    run.times[1] = time + step_seconds;
    Object.assign(run, { longest: Math.max(run.longest, io.longest), limited: Math.max(run.limited, io.limited) });
  }
  if (!runs.length) {
    const longest = latency(Math.max(...known.map(({ io }) => io.longest)));
    return [element("li", "", `No request took over ${longest} since ${date(known[0].time)}, and no limit held the disk back.`)];
  }
  const finding = ({ times, longest, limited }) => {
    const isNear = (event) => event.times?.[1] >= times[0] - NOTICE_SECONDS && event.times[0] <= times[1] + NOTICE_SECONDS;
    const isFailure = ({ tone }) => tone === "warning" || tone === "stalled";
    const near = events.filter((it) => isFailure(it) && isNear(it) && mayConcern(disk, it)).map(({ text }) => text).reverse();
    const causes = [
      ...(limited >= LIMITED_SHARE ? [`Its own limits held it back for up to ${number(100 * limited)}% of the time.`] : []),
      ...(near.length ? [`Within that time, ${near.slice(0, 4).join("; ")}.`] : []),
    ];
    const otherwise = "No limit or failure is on record for it. A host that hangs for a few seconds leaves no event, and nor does a slow network or a busy neighbour.";
    const words = `A request waited ${latency(longest)}. ${causes.join(" ")}`;
    return element("li", longest >= 1 ? "stalled" : "warning", element("code", "", period(times)), element("span", "", words), quiet(causes.length ? "" : otherwise));
  };
  return runs.sort((a, b) => b.longest - a.longest).slice(0, PERIODS_SHOWN).map(finding);
}

function replica({ name, zone, slots, standing_in, is_up }) {
  const state = is_up ? (standing_in ? `, standing in for ${standing_in}` : "") : ", not up";
  return element("li", is_up ? "" : "trouble", row([name, quiet(` in ${zone}`)], `${count(slots, "slot")}${state}`));
}

const snapshot = ({ name, created }) => element("li", "", row([name], quiet(created ? date(created) : "")));
