import { formatFeed, useFeeds } from "../feeds";

export function FeedLabel({ feed }: { feed: number }) {
  return formatFeed(useFeeds(), feed);
}
