// The API's syntax of times and durations.

const UNITS_MS: Record<string, number> = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };

/** Accepts text such as 5m, or a relative time such as -5m. Returns NaN for any other. */
export function parseDurationMs(text: string): number {
  const [, count, unit = ""] = /^-?([\d.]+)([a-z]+)$/.exec(text) ?? [];
  return Number(count) * (UNITS_MS[unit] ?? NaN);
}

/** A time that Date cannot represent becomes text that the API refuses. */
export function encodeTime(timeMs: number): string {
  const date = new Date(timeMs);
  return Number.isNaN(date.getTime()) ? `${timeMs}` : date.toISOString();
}

/** Converts a time as the page shows it to RFC 3339, and keeps any other text. */
export function normalizeTime(text: string): string {
  if (/^\d{4}-\d\d-\d\d$/.test(text)) return `${text}T00:00:00Z`;
  const [, date = encodeTime(Date.now()).slice(0, 10), minutes, seconds = ":00"] =
    /^(?:(\d{4}-\d\d-\d\d)[ T])?(\d\d:\d\d)(:\d\d(?:\.\d+)?)?(?: ?UTC)?$/.exec(text) ?? [];
  return minutes ? `${date}T${minutes}${seconds}Z` : text;
}
