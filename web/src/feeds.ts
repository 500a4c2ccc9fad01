// The cluster's feeds, as of the last status.

import { createContext, useContext } from "react";
import type { FeedStatus } from "./answers";
import { formatIdList } from "./format";

const MAX_NAMED_FEED_COUNT = 4;

export const FeedContext = createContext<FeedStatus[]>([]);

export function useFeeds(): FeedStatus[] {
  return useContext(FeedContext);
}

/** Returns text such as "3 (amsterdam)". */
export function formatFeed(feeds: FeedStatus[], id: number): string {
  const name = feeds.find(({ feed }) => feed === id)?.name;
  return name ? `${id} (${name})` : `${id}`;
}

/** Returns text such as "feed #3" or "feeds #0-7", which cannot be read as a count. */
export function describeFeeds(feeds: FeedStatus[], ids: number[]): string {
  const list =
    ids.length > MAX_NAMED_FEED_COUNT
      ? `#${formatIdList(ids)}`
      : ids.map((id) => `#${formatFeed(feeds, id)}`).join(", ");
  return `${ids.length === 1 ? "feed" : "feeds"} ${list}`;
}

/** `feedList` has the syntax of the API's parameter `feeds`. */
export function selectFeeds(feeds: FeedStatus[], feedList: string): FeedStatus[] {
  if (feedList === "" || feedList === "all")
    return feeds.filter(({ state }) => state !== "retired");
  return feeds.filter(({ feed, name, former_names: formerNames }) =>
    feedList.split(",").some((item) => {
      const bounds = item.split("-").map(Number);
      const isInRange = Math.min(...bounds) <= feed && feed <= Math.max(...bounds);
      return isInRange || item === name || formerNames?.includes(item);
    }),
  );
}

/** Returns what to type instead of `feedList`, or nothing if its syntax is valid. */
export function findFeedListError(feedList: string): string | undefined {
  for (const item of feedList.split(",")) {
    const [, first, last] = /^(\d+)-(\d+)$/.exec(item) ?? [];
    if (Number(first) > Number(last))
      return `Type the smaller number first: ${Number(last)}-${Number(first)}`;
    if (!/^\S+$/.test(item)) return "Type numbers, ranges or names with commas, such as 0-3,7";
  }
}
