import type { Quality } from "./answers";

/** Shown for a value that the server could not obtain. */
export const UNKNOWN_VALUE = "–";

const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumSignificantDigits: 3,
});
const CHANGE_FORMAT = new Intl.NumberFormat("en-US", {
  style: "percent",
  signDisplay: "exceptZero",
});
const SECONDS_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 6 });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

export function formatInteger(value?: number | null): string {
  return value === undefined || value === null ? UNKNOWN_VALUE : INTEGER_FORMAT.format(value);
}

export function formatCompact(value: number): string {
  return COMPACT_FORMAT.format(value);
}

export function formatShare(value: number, total: number): string {
  return `${((100 * value) / Math.max(total, 1)).toFixed(1)}%`;
}

export function formatChange(value: number, baseline?: number): string {
  return baseline ? CHANGE_FORMAT.format(value / baseline - 1) : "new";
}

export function formatSamplingRate(rate?: number | null): string {
  if (rate === undefined) return UNKNOWN_VALUE;
  if (rate === null) return "mixed";
  return rate === 1 ? "none" : `1:${rate}`;
}

/** Marks a count that omits losses of unknown size. */
export function formatLoss({ lost_packets, unknown_losses }: Quality): string {
  const count = formatInteger(lost_packets);
  if (!unknown_losses) return count;
  return lost_packets ? `over ${count}` : "an unknown number";
}

/** Lists the reasons that have packets, the most frequent first. */
export function formatSkipped({ skipped_by_reason }: Quality): string {
  const reasons = Object.entries(skipped_by_reason ?? {})
    .filter(([, count]) => count > 0)
    .sort(([, left], [, right]) => right - left)
    .map(([reason, count]) => `${formatInteger(count)} ${reason}`);
  return reasons.join(", ") || UNKNOWN_VALUE;
}

export function countSkipped({ skipped_by_reason }: Quality): number {
  return Object.values(skipped_by_reason ?? {}).reduce((sum, count) => sum + count, 0);
}

export function formatUnobserved({ unobserved_seconds }: Quality): string {
  return unobserved_seconds === undefined
    ? UNKNOWN_VALUE
    : `${SECONDS_FORMAT.format(unobserved_seconds)} s`;
}

/** Less time is the gap of an ordinary restart. The alert rules have the same threshold. */
export function isUnobserved({ unobserved_seconds = 0 }: Quality): boolean {
  return unobserved_seconds > 1;
}

export function formatBytes(value?: number): string {
  if (value === undefined) return UNKNOWN_VALUE;
  const exponent = Math.floor(Math.log2(Math.max(value, 1)) / 10);
  return `${(value / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${BYTE_UNITS[exponent] ?? "EiB"}`;
}

/** Formats RFC 3339 or Unix milliseconds as a UTC date and time, in whole seconds. */
export function formatTime(time?: string | number | null): string {
  return time ? new Date(time).toISOString().slice(0, 19).replace("T", " ") : UNKNOWN_VALUE;
}

/** Formats increasing identifiers in the API's list syntax, such as 0-3,7. */
export function formatIdList(ids: number[]): string {
  const ranges: { first: number; last: number }[] = [];
  for (const id of ids) {
    const range = ranges.at(-1);
    if (range?.last === id - 1) range.last = id;
    else ranges.push({ first: id, last: id });
  }
  return ranges.map(({ first, last }) => (first === last ? first : `${first}-${last}`)).join();
}
