import type { ReactNode } from "react";
import type { Cut, FeedWindow } from "../answers";
import { formatIdList, formatInteger, formatTime } from "../format";
import { type View, changeView, isLive, makePin, useView } from "../view";
import { Badge, type Column, Table } from "./layout";

const formatRange = (begin: number, end: number) => `[${begin}, ${end})`;

const WINDOW_COLUMNS: Column<FeedWindow>[] = [
  { title: "Feed", renderCell: (row) => row.feed },
  { title: "Index", renderCell: (row) => row.index },
  { title: "Valid packets", renderCell: (row) => formatInteger(row.valid_end - row.valid_begin) },
  { title: "Valid offsets", renderCell: (row) => formatRange(row.valid_begin, row.valid_end) },
  {
    title: "Sequence numbers",
    renderCell: (row) => formatRange(row.sequence_begin, row.sequence_end),
  },
  { title: "First packet (UTC)", renderCell: (row) => formatTime(row.time_begin) },
  { title: "Last packet (UTC)", renderCell: (row) => formatTime(row.time_end) },
];

export function formatTimeSpan({ windows }: Cut): string {
  const times = windows
    .flatMap((window) => [window.time_begin, window.time_end])
    .filter((time) => time !== null)
    .sort();
  if (times.length === 0) return "no packets";
  const [begin, end] = [formatTime(times[0]), formatTime(times.at(-1))];
  return `${begin} to ${end.replace(begin.slice(0, "YYYY-MM-DD ".length), "")} UTC`;
}

function describeSelector(view: View): string {
  if (!isLive(view)) return "fixed";
  return view.at.startsWith("-") ? `delayed by ${view.at.slice(1)}` : "live";
}

/** States which packets an answer covers, beside `children`. */
export function CutSummary({ cut, children }: { cut: Cut; children: ReactNode }) {
  const view = useView();
  const { silent_feeds: silentFeeds = [], missing_feeds: missingFeeds = [] } = cut;
  const feedList = formatIdList(cut.windows.map((window) => window.feed));
  return (
    <section className="panel summary" aria-label="Cut">
      {children}
      <div className="cut-state">
        <div className="toolbar">
          <Badge state={cut.state} />
          <Badge state={describeSelector(view)} />
          {silentFeeds.length > 0 && (
            <Badge state="silent">silent feeds: {formatIdList(silentFeeds)}</Badge>
          )}
          {missingFeeds.length > 0 && (
            <Badge state="missing">
              feeds without a sealed window: {formatIdList(missingFeeds)}
            </Badge>
          )}
          {view.pin && <button onClick={() => changeView({ pin: "" })}>Unpin</button>}
          {isLive(view) && cut.state === "sealed" && (
            <button onClick={() => changeView({ pin: makePin(cut) })}>Pin</button>
          )}
        </div>
        <small>{formatTimeSpan(cut)}</small>
      </div>
      <details>
        <summary>
          Level-{cut.level} windows of feeds {feedList}
        </summary>
        <Table columns={WINDOW_COLUMNS} rows={cut.windows} getKey={(window) => window.feed} />
        {cut.state === "sealed" && (
          <code className="command">
            trafmat export --level {cut.level} --feeds {feedList} --index{" "}
            {cut.windows.map((window) => window.index).join()}
          </code>
        )}
      </details>
    </section>
  );
}
