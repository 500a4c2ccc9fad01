// The answer of GET /v1/report, and its form as CSV.

import type { Quality, RankedAddress } from "./answers";

export interface Period {
  from: string;
  to: string;
}

/** The true value is from `value` to `value + max_error`. */
export interface BoundedAddress extends RankedAddress {
  max_error: number;
}

export interface ReportPeak extends Period {
  value: number;
  address?: string;
  max_error?: number;
  sampling_rate?: number;
}

export interface ReportFeed extends Quality {
  feed: number;
  valid_packets: number;
  represented_packets?: number;
  valid_bytes?: number;
}

export interface ReportStep extends Period {
  valid_packets: number;
  packets_per_second: number;
  /** Present only with weight=bytes, like the other fields of bytes and bits. */
  valid_bytes?: number;
  bits_per_second?: number;
}

export type RankingName = `${"top" | "rising" | "falling"}_${"sources" | "destinations"}`;

export interface ReportPeriod
  extends ReportStep, Quality, Partial<Record<RankingName, BoundedAddress[]>> {
  represented_packets?: number;
  skipped_seconds: number;
  lost_periods: Period[];
  pending_feeds: number[];
  is_exact: Partial<Record<RankingName, boolean>>;
}

export interface Report extends ReportPeriod {
  p95_packets_per_second: number | null;
  p95_bits_per_second?: number | null;
  peaks: Record<string, ReportPeak | null> | null;
  compare?: ReportPeriod & { is_covered: boolean };
  feeds: ReportFeed[];
  steps: ReportStep[];
}

const CSV_COLUMNS = [
  "metric",
  "feed",
  "rank",
  "address",
  "value",
  "max_error",
  "from",
  "to",
  "sampling_rate",
] as const;

type CsvRow = Partial<Record<(typeof CSV_COLUMNS)[number], string | number | boolean | null>>;

function flattenFields(value: unknown, metric: string): CsvRow[] {
  if (typeof value !== "object" || value === null)
    return [{ metric, value: value as CsvRow["value"] }];
  return Object.entries(value).flatMap(([name, field]) =>
    flattenFields(field, `${metric}/${name}`),
  );
}

function listPeriodRows(period: ReportPeriod, path: string): CsvRow[] {
  return Object.entries(period).flatMap(([name, value]) => {
    if (name in period.is_exact)
      return (value as BoundedAddress[]).map((entry, index) => ({
        ...entry,
        metric: name,
        rank: index + 1,
      }));
    return ["compare", "peaks", "feeds", "steps"].includes(name)
      ? []
      : flattenFields(value, path + name);
  });
}

/** Has the rows of `trafmat report --format csv`. No cell needs quotes. */
export function formatReportCsv(report: Report): string {
  const rows: CsvRow[] = [
    ...listPeriodRows(report, ""),
    ...(report.compare ? listPeriodRows(report.compare, "compare/") : []),
    ...Object.entries(report.peaks ?? {}).flatMap(([name, peak]) =>
      peak ? [{ ...peak, metric: `peak/${name}` }] : [],
    ),
    ...report.feeds.flatMap(({ feed, ...fields }) =>
      flattenFields(fields, "feed").map((row) => ({ ...row, feed })),
    ),
    ...report.steps.flatMap((step) =>
      (["valid_packets", "valid_bytes"] as const)
        .filter((name) => name in step)
        .map((name) => ({ ...step, metric: `step/${name}`, value: step[name] })),
    ),
  ];
  return [CSV_COLUMNS, ...rows.map((row) => CSV_COLUMNS.map((column) => row[column] ?? ""))]
    .map((cells) => `${cells.join()}\r\n`)
    .join("");
}
