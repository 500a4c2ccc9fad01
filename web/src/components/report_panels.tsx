import {
  formatInteger,
  formatLoss,
  formatSamplingRate,
  formatShare,
  formatSkipped,
  formatTime,
  formatUnobserved,
} from "../format";
import type {
  BoundedAddress,
  Period,
  RankingName,
  Report,
  ReportFeed,
  ReportPeak,
  ReportPeriod,
} from "../report";
import { type View, changeView, getReportChanges, makeViewUrl, useView } from "../view";
import { FeedLabel } from "./feed_label";
import { Badge, type Column, Panel, Table } from "./layout";
import { TimeChart } from "./time_chart";

const PEAK_TITLES: Record<string, string> = {
  valid_packets: "Packets",
  unique_links: "Unique links",
  max_link_packets: "Packets of one link",
  max_source_packets: "Packets of one source",
  max_destination_packets: "Packets of one destination",
  valid_bytes: "Bytes",
  max_source_bytes: "Bytes of one source",
  max_destination_bytes: "Bytes of one destination",
  max_fan_out: "Fan-out",
  max_fan_in: "Fan-in",
};

const formatError = (error?: number) => (error ? `+${formatInteger(error)}` : "");

export function RatePanel({ report }: { report: Report }) {
  const { steps, p95_bits_per_second: p95 = report.p95_packets_per_second } = report;
  const rates = steps.map((step) => step.bits_per_second ?? step.packets_per_second);
  const title = "valid_bytes" in report ? "Bits per second" : "Packets per second";
  const openStep = (index: number) =>
    changeView({ report_from: steps[index]?.from, report_to: steps[index]?.to, report_step: "" });
  return (
    <Panel title={title} subtitle="the mean of each step">
      <TimeChart
        points={steps.map(({ from }) => ({ timeMs: Date.parse(from) }))}
        spanMs={[Date.parse(report.from), Date.parse(report.to)]}
        series={[
          { label: title, color: "#1f9e89", values: rates },
          ...(p95 === null
            ? []
            : [{ label: "95th percentile", color: "#e0821f", values: rates.map(() => p95) }]),
        ]}
        onSelect={openStep}
      />
      <small>Each point is at the start of its step; click to report on it. Times are UTC.</small>
    </Panel>
  );
}

/** A click opens an address in `trafficPeriod`, in which it has the ranked traffic. */
export function BoundedRankingPanel({
  period,
  name,
  trafficPeriod = period,
}: {
  period: ReportPeriod;
  name: RankingName;
  trafficPeriod?: Period;
}) {
  const view = useView();
  const entries = period[name] ?? [];
  const isChange = !name.startsWith("top");
  const sign = name.startsWith("falling") ? "−" : "+";
  const columns: Column<BoundedAddress>[] = [
    {
      title: "Pseudonym",
      isText: true,
      renderCell: ({ address, value }) => (
        <a
          className="ranked-address"
          href={makeViewUrl(
            view,
            getReportChanges(view, trafficPeriod.from, trafficPeriod.to, address),
          )}
          style={{ backgroundSize: formatShare(value, entries[0]?.value ?? 0) }}
        >
          {address}
        </a>
      ),
    },
    {
      title: isChange ? "Change" : "valid_bytes" in period ? "Bytes" : "Packets",
      renderCell: ({ value }) => (isChange ? sign : "") + formatInteger(value),
    },
  ];
  if (entries.some((entry) => entry.max_error > 0))
    columns.push({ title: "Further, at most", renderCell: (row) => formatInteger(row.max_error) });
  if (!isChange)
    columns.push({
      title: "Share",
      renderCell: ({ value }) => (
        <small>{formatShare(value, period.valid_bytes ?? period.valid_packets)}</small>
      ),
    });
  return (
    <Panel
      title={name.charAt(0).toUpperCase() + name.slice(1).replace("_", " ")}
      controls={
        period.is_exact[name] ? (
          <Badge state="sealed">exact</Badge>
        ) : (
          <Badge state="warning">bounded</Badge>
        )
      }
    >
      <Table columns={columns} rows={entries} getKey={(entry) => entry.address} />
    </Panel>
  );
}

function listPeakColumns(view: View): Column<ReportPeak & { name: string }>[] {
  const makeUrl = ({ from, to }: ReportPeak) => makeViewUrl(view, getReportChanges(view, from, to));
  return [
    { title: "Peak", isText: true, renderCell: ({ name }) => PEAK_TITLES[name] ?? name },
    {
      title: "Value",
      renderCell: (peak) =>
        `${formatInteger(peak.value)} ${formatError(peak.max_error)}` +
        (peak.sampling_rate ? ` at ${formatSamplingRate(peak.sampling_rate)}` : ""),
    },
    { title: "Pseudonym", isText: true, renderCell: ({ address }) => address },
    {
      title: "Time (UTC)",
      renderCell: (peak) => <a href={makeUrl(peak)}>{formatTime(peak.from)}</a>,
    },
  ];
}

export function ReportPeakPanel({ report: { peaks } }: { report: Report }) {
  const view = useView();
  const rows = Object.entries(peaks ?? {}).flatMap(([name, peak]) =>
    peak ? [{ ...peak, name }] : [],
  );
  return (
    <Panel title="Peaks" subtitle="the highest 5 s interval">
      {peaks ? (
        <Table columns={listPeakColumns(view)} rows={rows} getKey={({ name }) => name} />
      ) : (
        <p className="placeholder">Peaks are stored only for all feeds together</p>
      )}
    </Panel>
  );
}

const FEED_COLUMNS: Column<ReportFeed>[] = [
  { title: "Feed", isText: true, renderCell: (row) => <FeedLabel feed={row.feed} /> },
  { title: "Valid packets", renderCell: (row) => formatInteger(row.valid_packets) },
  { title: "Lost packets", renderCell: formatLoss },
  { title: "Sampling", renderCell: (row) => formatSamplingRate(row.sampling_rate) },
  { title: "Unobserved", renderCell: formatUnobserved },
  { title: "Skipped packets", renderCell: formatSkipped },
];

export function ReportFeedPanel({ report }: { report: Report }) {
  const columns = [...FEED_COLUMNS];
  if ("valid_bytes" in report)
    columns.splice(2, 0, { title: "Bytes", renderCell: (row) => formatInteger(row.valid_bytes) });
  return (
    <Panel title="Feeds">
      <Table columns={columns} rows={report.feeds} getKey={(row) => row.feed} />
    </Panel>
  );
}
