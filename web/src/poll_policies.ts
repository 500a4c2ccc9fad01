import type { ClusterStatus, Cut } from "./answers";
import { countPackets } from "./cut";

export const getLiveIntervalMs = () => 2000;
export const getHistoryIntervalMs = () => 5000;

/** A status calls every node: 100 ms per node bounds the load of one console. */
export function getStatusIntervalMs({ nodes }: ClusterStatus): number {
  return Math.min(Math.max(getLiveIntervalMs(), 100 * nodes.length), 30_000);
}

/** For answers that read every link: 10 s per 2^26 packets bounds the load of one console. */
export function getScanIntervalMs(cut: Cut): number {
  return 10_000 * Math.max(1, countPackets(cut) / 2 ** 26);
}

/** The cluster stores the summaries of windows, but evaluates each time range. */
export function getQueryIntervalMs(cut: Cut): number {
  return cut.from ? getScanIntervalMs(cut) : getLiveIntervalMs();
}
