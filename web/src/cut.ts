// Properties of the cut that an answer states.

import type { Cut } from "./answers";
import type { Parameters } from "./api";
import { formatIdList, formatTime } from "./format";

/** Returns the times of the first and the last packet, or the ends of a time range. */
function getTimeSpan({ from, to, windows }: Cut): string[] {
  if (from && to) return [from, to];
  const times = windows
    .flatMap((window) => [window.time_begin, window.time_end])
    .filter((time) => time !== null)
    .sort();
  return [...times.slice(0, 1), ...times.slice(-1)];
}

/** Returns undefined for a cut without packets. */
export function getEndTimeMs(cut: Cut): number | undefined {
  const [, end] = getTimeSpan(cut);
  return end ? Date.parse(end) : undefined;
}

export function formatTimeSpan(cut: Cut): string {
  const [begin, end] = getTimeSpan(cut).map(formatTime);
  if (!begin || !end) return "no packets";
  return `${begin} to ${end.replace(begin.slice(0, "YYYY-MM-DD ".length), "")} UTC`;
}

export function getFeeds(cut: Pick<Cut, "windows">): number[] {
  return cut.windows.map(({ feed }) => feed);
}

export function countPackets(cut: Cut): number {
  return cut.windows.reduce((sum, window) => sum + window.valid_end - window.valid_begin, 0);
}

/** Returns the `sequence_end` that excludes later packets from an open time range, or "". */
export function getSequenceEnds(cut: Cut): string {
  if (!cut.from || cut.state !== "open") return "";
  return cut.windows.map(({ feed, sequence_end: end }) => [feed, end].join(":")).join();
}

/** Returns the parameters that select `cut` again, or null for open windows. */
export function getExplicitParameters(cut: Cut): Parameters | null {
  const feeds = formatIdList(getFeeds(cut));
  if (cut.from && cut.to) return { from: cut.from, to: cut.to, feeds };
  if (cut.state === "open") return null;
  return { level: String(cut.level), feeds, index: cut.windows.map(({ index }) => index).join() };
}
