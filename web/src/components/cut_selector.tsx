import type { Cut, FeedStatus } from "../answers";
import { getEndTimeMs } from "../cut";
import { findFeedListError, formatFeed, selectFeeds, useFeeds } from "../feeds";
import { formatCompact, formatIdList } from "../format";
import { useResource } from "../resource";
import { encodeTime } from "../time";
import {
  MIN_LEVEL,
  NO_SELECTOR,
  UNPIN,
  type View,
  changeView,
  followsPresent,
  getCutParameters,
  getLevelChanges,
  getLiveChanges,
  getPin,
  getRepinChanges,
  getUnpinChanges,
  useView,
} from "../view";
import { Badge } from "./layout";
import { Menu } from "./menu";
import { type Options, Select, TextField, TimeField } from "./view_fields";

const LEVELS: Options = Array.from({ length: 11 }, (_, offset) => {
  const level = MIN_LEVEL + offset;
  return [`${level}`, `${level} · ${formatCompact(2 ** level)} packets`];
});

const SELECTORS: Record<string, { label: string; changes?: Partial<View> }> = {
  now: { label: "Newest of each feed" },
  latest: { label: "Latest common index", changes: { index: "latest" } },
  open: { label: "Open windows", changes: { index: "open" } },
  time: { label: "At a time", changes: { at: "-1m" } },
  index: { label: "By index", changes: { index: "0" } },
  range: { label: "Time range", changes: { from: "-5m" } },
};

function getSelectorName(view: View): string {
  const { index, at, from } = view;
  if (getPin(view)) return "Pinned";
  if (from) return "range";
  if (index) return index === "latest" || index === "open" ? index : "index";
  return at ? "time" : "now";
}

function FeedSelector({ cut }: { cut?: Cut }) {
  const view = useView();
  const feeds = useFeeds();
  // A short time range tells how many packets each feed had at the end of the pinned windows.
  const pinnedCut = getPin(view) && !cut?.from ? cut : undefined;
  const endMs = pinnedCut && getEndTimeMs(pinnedCut);
  const endParameters = endMs
    ? { from: encodeTime(endMs), to: encodeTime(endMs + 1), top: "1" }
    : null;
  const end = useResource<Cut>("query", endParameters, null);
  const getPinChanges = (newList: string) => {
    const newFeeds = selectFeeds(feeds, newList).map(({ feed }) => feed);
    return (
      (pinnedCut && getRepinChanges(view, pinnedCut, end.answer, newFeeds)) ??
      getUnpinChanges(view, cut)
    );
  };
  const changeFeeds = (newList: string) =>
    changeView({ ...getPinChanges(newList), feeds: newList });
  // A pin has its own feeds.
  const { feeds: feedList = "" } = getCutParameters(view);
  const selectedFeeds = selectFeeds(feeds, feedList);
  const toggleFeed = (toggled: FeedStatus) => {
    const remaining = feeds.filter((feed) => selectedFeeds.includes(feed) !== (feed === toggled));
    changeFeeds(formatIdList(remaining.map(({ feed }) => feed)));
  };
  return (
    <Menu label={`Feeds: ${feedList || "all"}`} isHighlighted={feedList !== ""}>
      <div className="toolbar">
        <TextField
          label="Feed list"
          name="feeds"
          getOtherChanges={getPinChanges}
          placeholder="0-3,amsterdam"
          findError={findFeedListError}
        />
        <button onClick={() => changeFeeds("")}>Select all</button>
      </div>
      <div className="feed-list">
        {feeds.map((feed) => (
          <label key={feed.feed}>
            <input
              type="checkbox"
              checked={selectedFeeds.includes(feed)}
              disabled={selectedFeeds.length === 1 && selectedFeeds[0] === feed}
              onChange={() => toggleFeed(feed)}
            />
            {formatFeed(feeds, feed.feed)} <Badge state={feed.state} />
          </label>
        ))}
      </div>
    </Menu>
  );
}

/** `cut` is the one that the page shows. */
export function CutSelector({ cut }: { cut?: Cut }) {
  const view = useView();
  const selectorName = getSelectorName(view);
  return (
    <>
      {!getCutParameters(view).from && (
        <Select
          label="Level"
          value={view.level}
          options={LEVELS}
          onSelect={(level) => changeView(getLevelChanges(view, level))}
        />
      )}
      <Select
        label="Windows"
        value={selectorName}
        options={Object.entries(SELECTORS).map(([name, { label }]) => [name, label])}
        onSelect={(name) => changeView({ ...NO_SELECTOR, ...SELECTORS[name]?.changes })}
      />
      {selectorName === "time" && <TimeField label="Time" name="at" />}
      {selectorName === "range" && (
        <>
          <TimeField label="From" name="from" />
          <TimeField label="To" name="to" placeholder="now" />
        </>
      )}
      {selectorName === "index" && (
        <TextField label="Index" name="index" placeholder="5 or 5,9,7" />
      )}
      {getPin(view) && <button onClick={() => changeView(UNPIN)}>Unpin</button>}
      {!followsPresent(view) && (
        <button className="primary" onClick={() => changeView(getLiveChanges(view))}>
          Back to live
        </button>
      )}
      <FeedSelector cut={cut} />
    </>
  );
}
