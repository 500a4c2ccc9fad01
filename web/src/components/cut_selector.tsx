import type { FeedStatus } from "../answers";
import { formatCompact, formatIdList } from "../format";
import { type View, changeView, useView } from "../view";
import { Badge } from "./layout";
import { Menu } from "./menu";
import { type Options, Select, SelectField, TextField } from "./view_fields";

const UNPIN = { pin: "" };

const LEVELS: Options = Array.from({ length: 11 }, (_, offset) => {
  const level = 17 + offset;
  return [`${level}`, `${level} · ${formatCompact(2 ** level)} packets`];
});

const SELECTORS: Record<string, { label: string; index: string; at: string }> = {
  now: { label: "Newest of each feed", index: "", at: "" },
  latest: { label: "Latest common index", index: "latest", at: "" },
  open: { label: "Open windows", index: "open", at: "" },
  time: { label: "At a time", index: "", at: "-1m" },
  index: { label: "By index", index: "0", at: "" },
};

function getSelectorName({ index, at, pin }: View): string {
  if (pin) return "Pinned";
  if (index) return index === "latest" || index === "open" ? index : "index";
  return at ? "time" : "now";
}

function isFeedSelected(feedList: string, { feed, state }: FeedStatus): boolean {
  if (feedList === "" || feedList === "all") return state !== "retired";
  return feedList.split(",").some((range) => {
    const bounds = range.split("-").map(Number);
    return Math.min(...bounds) <= feed && feed <= Math.max(...bounds);
  });
}

function FeedSelector({ feeds }: { feeds: FeedStatus[] }) {
  const view = useView();
  const selectedFeeds = feeds.filter((feed) => isFeedSelected(view.feeds, feed));
  const toggleFeed = (toggled: FeedStatus) => {
    const remaining = feeds.filter((feed) => selectedFeeds.includes(feed) !== (feed === toggled));
    changeView({ ...UNPIN, feeds: formatIdList(remaining.map(({ feed }) => feed)) });
  };
  return (
    <Menu label={`Feeds: ${view.feeds || "all"}`} isHighlighted={view.feeds !== ""}>
      <div className="toolbar">
        <TextField label="Feed list" name="feeds" otherChanges={UNPIN} placeholder="0-3,7" />
        <button onClick={() => changeView({ ...UNPIN, feeds: "" })}>Select all</button>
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
            {feed.feed} <Badge state={feed.state} />
          </label>
        ))}
      </div>
    </Menu>
  );
}

export function CutSelector({ feeds }: { feeds: FeedStatus[] }) {
  const selectorName = getSelectorName(useView());
  return (
    <>
      <SelectField label="Level" name="level" otherChanges={UNPIN} options={LEVELS} />
      <Select
        label="Windows"
        value={selectorName}
        options={Object.entries(SELECTORS).map(([name, { label }]) => [name, label])}
        onSelect={(name) =>
          changeView({ ...UNPIN, index: SELECTORS[name]?.index, at: SELECTORS[name]?.at })
        }
      />
      {selectorName === "time" && (
        <TextField label="Time" name="at" otherChanges={UNPIN} placeholder="-1h or RFC 3339" />
      )}
      {selectorName === "index" && (
        <TextField label="Index" name="index" otherChanges={UNPIN} placeholder="5 or 5,9,7" />
      )}
      <FeedSelector feeds={feeds} />
    </>
  );
}
