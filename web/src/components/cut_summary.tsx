import type { ReactNode } from "react";
import type { Cut, FeedWindow } from "../answers";
import type { Parameters } from "../api";
import { formatTimeSpan, getExplicitParameters, getFeeds, getSequenceEnds } from "../cut";
import { describeFeeds, useFeeds } from "../feeds";
import {
  UNKNOWN_VALUE,
  countSkipped,
  formatInteger,
  formatLoss,
  formatSamplingRate,
  formatSkipped,
  formatTime,
  formatUnobserved,
  isUnobserved,
} from "../format";
import {
  type View,
  changeView,
  followsPresent,
  getDelay,
  getPin,
  getPinMarks,
  hasFixedEnd,
  isLive,
  makePin,
  useView,
} from "../view";
import { FeedLabel } from "./feed_label";
import { Badge, type Column, Table } from "./layout";

const formatRange = (begin: number, end: number) => `[${begin}, ${end})`;

const WINDOW_COLUMNS: Column<FeedWindow>[] = [
  { title: "Feed", isText: true, renderCell: (row) => <FeedLabel feed={row.feed} /> },
  { title: "Index", renderCell: (row) => row.index ?? UNKNOWN_VALUE },
  { title: "Valid packets", renderCell: (row) => formatInteger(row.valid_end - row.valid_begin) },
  { title: "Lost packets", renderCell: formatLoss },
  { title: "Sampling", renderCell: (row) => formatSamplingRate(row.sampling_rate) },
  { title: "Unobserved", renderCell: formatUnobserved },
  { title: "Skipped packets", renderCell: formatSkipped },
  { title: "Valid offsets", renderCell: (row) => formatRange(row.valid_begin, row.valid_end) },
  {
    title: "Sequence numbers",
    renderCell: (row) => formatRange(row.sequence_begin, row.sequence_end),
  },
  { title: "First packet (UTC)", renderCell: (row) => formatTime(row.time_begin) },
  { title: "Last packet (UTC)", renderCell: (row) => formatTime(row.time_end) },
];

function describeSelector(view: View): string {
  if (!isLive(view)) return "fixed";
  if (hasFixedEnd(view)) return "moving start";
  return getDelay(view) ? `delayed by ${getDelay(view)}` : "live";
}

function formatExportCommand(parameters: Parameters): string {
  const quoteWord = (word: string) =>
    /^[\w.,:/-]+$/.test(word) ? word : `'${word.replaceAll("'", `'"'"'`)}'`;
  const options = Object.entries(parameters)
    .filter(([, value]) => value !== "")
    .map(([name, value]) => `--${name.replace("_", "-")} ${quoteWord(value)}`);
  return ["trafmat export", ...options].join(" ");
}

/** Names whatever the counts of `cut` omit. `isCurrent` says that it follows the present. */
export function CoverageBadges({ cut, isCurrent }: { cut: Cut; isCurrent?: boolean }) {
  const feeds = useFeeds();
  const { missing_feeds: missingFeeds = [], sampling_rate: rate = 1 } = cut;
  const hasState = (state: string) => (id: number) =>
    isCurrent && feeds.some((feed) => feed.feed === id && feed.state === state);
  const retiredFeeds = getFeeds(cut).filter(hasState("retired"));
  // An answer to index=latest has no silent_feeds.
  const silentFeeds = (
    cut.silent_feeds ?? (cut.from ? [] : getFeeds(cut).filter(hasState("silent")))
  ).filter((id) => !retiredFeeds.includes(id));
  const lossyFeeds = getFeeds({
    windows: cut.windows.filter((window) => window.lost_packets || window.unknown_losses),
  });
  const unobservedFeeds = getFeeds({ windows: cut.windows.filter(isUnobserved) });
  const mostlySkippedFeeds = getFeeds({
    windows: cut.windows.filter(
      (window) => countSkipped(window) > window.valid_end - window.valid_begin,
    ),
  });
  return (
    <>
      {silentFeeds.length > 0 && (
        <Badge state="silent">silent: {describeFeeds(feeds, silentFeeds)}</Badge>
      )}
      {retiredFeeds.length > 0 && (
        <Badge state="retired">retired: {describeFeeds(feeds, retiredFeeds)}</Badge>
      )}
      {missingFeeds.length > 0 && (
        <Badge state="missing">no sealed window: {describeFeeds(feeds, missingFeeds)}</Badge>
      )}
      {cut.omitted_feeds && (
        <Badge state="missing">not in the pin: {describeFeeds(feeds, cut.omitted_feeds)}</Badge>
      )}
      {lossyFeeds.length > 0 && (
        <Badge state="lost">
          lost packets{rate !== null && `: ${formatLoss(cut)}`} in{" "}
          {describeFeeds(feeds, lossyFeeds)}
        </Badge>
      )}
      {unobservedFeeds.length > 0 && (
        <Badge state="warning">
          unobserved: {formatUnobserved(cut)} in {describeFeeds(feeds, unobservedFeeds)}
        </Badge>
      )}
      {mostlySkippedFeeds.length > 0 && (
        <Badge state="warning">
          most packets skipped in {describeFeeds(feeds, mostlySkippedFeeds)}
        </Badge>
      )}
      {cut.skipped_by_reason && <Badge state="skipped">skipped: {formatSkipped(cut)}</Badge>}
      {rate !== 1 && <Badge state="sampled">sampling: {formatSamplingRate(rate)}</Badge>}
    </>
  );
}

interface CutSummaryProps {
  cut: Cut;
  /** The cut with which the page compares `cut`. */
  baseline?: Cut;
  /** The filters of each export that is needed for the links of the view. */
  exportFilters: Parameters[];
  /** What else a pin must fix, unless the view already does. */
  pinChanges?: Partial<View>;
  children: ReactNode;
}

/** States which packets an answer covers, beside `children`. */
export function CutSummary({
  cut,
  baseline,
  exportFilters,
  pinChanges,
  children,
}: CutSummaryProps) {
  const view = useView();
  const feeds = useFeeds();
  const selector = getExplicitParameters(cut);
  const commands = selector
    ? exportFilters.map((filters) =>
        formatExportCommand({ ...selector, sequence_end: getSequenceEnds(cut), ...filters }),
      )
    : [];
  const pinCut = () =>
    changeView({ ...pinChanges, pin: makePin(cut), baseline: baseline ? makePin(baseline) : "" });
  return (
    <section className="panel summary" aria-label="Cut">
      {children}
      <div className="cut-state">
        <div className="toolbar">
          <Badge state={cut.state} />
          <Badge state={describeSelector(view)} />
          <CoverageBadges
            cut={{ ...getPinMarks(getPin(view)), ...cut }}
            isCurrent={followsPresent(view)}
          />
          {(isLive(view) || pinChanges) && selector && <button onClick={pinCut}>Pin</button>}
        </div>
        <small>{formatTimeSpan(cut)}</small>
      </div>
      <details>
        <summary>
          {cut.level ? `Level-${cut.level} windows` : "Ranges"} of{" "}
          {describeFeeds(feeds, getFeeds(cut))}
        </summary>
        <Table columns={WINDOW_COLUMNS} rows={cut.windows} getKey={(window) => window.feed} />
        {commands.map((command) => (
          <code key={command} className="command">
            {command}
          </code>
        ))}
      </details>
    </section>
  );
}
