import type { Cut } from "./answers";

export const getLiveIntervalMs = () => 2000;
export const getHistoryIntervalMs = () => 5000;
export const getBackgroundIntervalMs = () => 30_000;

/** For endpoints that read every link: 10 s per 2^26 packets bounds the load of one console. */
export function getScanIntervalMs(cut: Cut): number {
  return 10_000 * Math.max(1, cut.windows.length * 2 ** (cut.level - 26));
}
