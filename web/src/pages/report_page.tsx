import { Badge, Statistic } from "../components/layout";
import { TopCountField } from "../components/ranking_panel";
import {
  BoundedRankingPanel,
  RatePanel,
  ReportFeedPanel,
  ReportPeakPanel,
} from "../components/report_panels";
import { ResourceView } from "../components/resource_view";
import { type Options, Select, SelectField, TextField, TimeField } from "../components/view_fields";
import { describeFeeds, findFeedListError, useFeeds } from "../feeds";
import {
  formatChange,
  formatCompact,
  formatInteger,
  formatLoss,
  formatSamplingRate,
  formatSkipped,
  formatTime,
  formatUnobserved,
  isUnobserved,
} from "../format";
import { type Period, type Report, type ReportPeriod, formatReportCsv } from "../report";
import { useResource } from "../resource";
import { changeView, useView } from "../view";

const PERIODS: Options = [
  ["-1h", "Last hour"],
  ["-1d", "Last day"],
  ["-7d", "Last 7 days"],
  ["-30d", "Last 30 days"],
  ["-365d", "Last 365 days"],
];
const STEPS: Options = [
  ["", "Automatic"],
  ["1m", "1 minute"],
  ["5m", "5 minutes"],
  ["1h", "1 hour"],
  ["1d", "1 day"],
];
const GROUPS: Options = [
  ["32", "Address"],
  ["24", "/24"],
  ["20", "/20"],
  ["16", "/16"],
];
const WEIGHTS: Options = [
  ["packets", "Packets"],
  ["bytes", "Bytes"],
];
const BASELINES: Options = [
  ["", "None"],
  ["-1h", "1 hour earlier"],
  ["-1d", "1 day earlier"],
  ["-7d", "7 days earlier"],
  ["-30d", "30 days earlier"],
];
const CHANGES = [
  "rising_sources",
  "falling_sources",
  "rising_destinations",
  "falling_destinations",
] as const;

/** A report without packets may be waiting for the first interval. */
const getReportIntervalMs = (report: Report) => (report.valid_packets > 0 ? 30_000 : 5000);

const formatPeriod = ({ from, to }: Period) => `${formatTime(from)} to ${formatTime(to)} UTC`;

function downloadCsv(report: Report): void {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([formatReportCsv(report)], { type: "text/csv" }));
  link.download = `trafmat-report-${report.from.slice(0, 19).replaceAll(":", "")}.csv`;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}

/** Names whatever the counts of `period` omit. */
function PeriodBadges({ period }: { period: ReportPeriod }) {
  const feeds = useFeeds();
  const { sampling_rate: rate = 1, pending_feeds: pendingFeeds } = period;
  return (
    <>
      {(period.lost_packets !== 0 || period.unknown_losses !== 0) && (
        <Badge state="lost">lost packets: {formatLoss(period)}</Badge>
      )}
      {isUnobserved(period) && (
        <Badge state="warning">unobserved: {formatUnobserved(period)}</Badge>
      )}
      {period.skipped_by_reason && <Badge state="skipped">skipped: {formatSkipped(period)}</Badge>}
      {period.skipped_seconds > 0 && (
        <Badge state="warning">not in rankings and peaks: {period.skipped_seconds} s</Badge>
      )}
      {pendingFeeds.length > 0 && (
        <Badge state="missing">not yet counted: {describeFeeds(feeds, pendingFeeds)}</Badge>
      )}
      {period.lost_periods.map((lost) => (
        <Badge key={lost.from} state="lost">
          data loss: {formatPeriod(lost)}
        </Badge>
      ))}
      {rate !== 1 && (
        <Badge state="sampled">
          sampling: {formatSamplingRate(rate)}
          {rate === null && ", so counts are of represented packets"}
        </Badge>
      )}
    </>
  );
}

function ReportView({ report }: { report: Report }) {
  const { compare: earlier } = report;
  const unit = "valid_bytes" in report ? "bits/s" : "packets/s";
  return (
    <>
      <section className="panel summary" aria-label="Period">
        <Statistic
          label="Valid packets"
          value={formatInteger(report.valid_packets)}
          note={
            earlier?.is_covered
              ? formatChange(report.valid_packets, earlier.valid_packets)
              : undefined
          }
        />
        {report.sampling_rate && report.represented_packets !== undefined && (
          <Statistic
            label="Represented packets"
            value={formatCompact(report.represented_packets)}
          />
        )}
        {"valid_bytes" in report && (
          <Statistic
            label="Bytes"
            value={formatInteger(report.valid_bytes)}
            note={
              earlier?.is_covered
                ? formatChange(report.valid_bytes ?? 0, earlier.valid_bytes ?? 0)
                : undefined
            }
          />
        )}
        <Statistic
          label={`Mean ${unit}`}
          value={formatInteger(report.bits_per_second ?? report.packets_per_second)}
        />
        <Statistic
          label={`95th percentile of 5-minute ${unit}`}
          value={formatInteger(report.p95_bits_per_second ?? report.p95_packets_per_second)}
        />
        <div className="cut-state">
          <div className="toolbar">
            <PeriodBadges period={report} />
            <button onClick={() => downloadCsv(report)}>Download CSV</button>
          </div>
          <small>{formatPeriod(report)}</small>
        </div>
      </section>
      {report.steps.length > 0 ? (
        <RatePanel report={report} />
      ) : (
        <p className="placeholder">Nothing is recorded for this period</p>
      )}
      <div className="columns">
        <BoundedRankingPanel period={report} name="top_sources" />
        <BoundedRankingPanel period={report} name="top_destinations" />
      </div>
      {earlier && (
        <>
          <section className="toolbar" aria-label="Baseline">
            <strong>Changes since</strong> {formatPeriod(earlier)}
            {!earlier.is_covered && (
              <Badge state="warning">the earlier period is not fully recorded</Badge>
            )}
            <PeriodBadges period={earlier} />
          </section>
          <div className="columns rankings">
            {earlier.from !== earlier.to &&
              CHANGES.map((name) => (
                <BoundedRankingPanel
                  key={name}
                  period={earlier}
                  name={name}
                  trafficPeriod={name.startsWith("rising") ? report : earlier}
                />
              ))}
          </div>
        </>
      )}
      <div className="columns">
        <ReportPeakPanel report={report} />
        <ReportFeedPanel report={report} />
      </div>
    </>
  );
}

export function ReportPage() {
  const view = useView();
  const { report_from: from, report_to: to, report_step: step, feeds, top } = view;
  const report = useResource<Report>(
    "report",
    {
      from,
      to,
      step,
      feeds,
      top,
      group: view.report_group,
      weight: view.report_weight,
      compare: view.report_compare,
    },
    getReportIntervalMs,
  );
  return (
    <>
      <div className="toolbar">
        <Select
          label="Period"
          value={!to && PERIODS.some(([value]) => value === from) ? from : "Custom"}
          options={PERIODS}
          onSelect={(value) => changeView({ report_from: value, report_to: "", report_step: "" })}
        />
        <TimeField label="From" name="report_from" />
        <TimeField label="To" name="report_to" placeholder="now" />
        <SelectField label="Step" name="report_step" options={STEPS} />
        <TextField
          label="Feeds"
          name="feeds"
          placeholder="all"
          size={10}
          findError={findFeedListError}
        />
        <SelectField label="Group by" name="report_group" options={GROUPS} />
        <SelectField label="Rank by" name="report_weight" options={WEIGHTS} />
        <TopCountField />
        <SelectField label="Compare with" name="report_compare" options={BASELINES} />
      </div>
      <ResourceView resource={report}>{(answer) => <ReportView report={answer} />}</ResourceView>
    </>
  );
}
