// Finds each feed's own earlier window, for a cut whose windows are selected by index.

import type { QueryAnswer, WindowList } from "./answers";
import { type ApiResult, type Parameters, callApi, encodeParameters } from "./api";

/** A window of the shown cut, and the time at which its baseline was the feed's newest window. */
export interface WindowShift {
  feed: number;
  index: number;
  at: string;
}

/** A parameter of `loadBaseline`, which the API does not have. */
export interface BaselinePlan {
  endTime: string;
  shifts: WindowShift[];
}

function listNewestWindows(selector: Parameters, options: RequestInit) {
  return callApi<WindowList>(`windows?${encodeParameters({ ...selector, limit: "1" })}`, options);
}

async function findEarlierIndex(
  level: string,
  { feed, at }: WindowShift,
  options: RequestInit,
): Promise<ApiResult<number>> {
  const result = await listNewestWindows({ level, feeds: `${feed}`, to: at }, options);
  if ("error" in result) return result;
  const [listing] = result.answer.feeds;
  const index = listing?.windows[0]?.index;
  if (index !== undefined) return { answer: index };
  const message = `feed=${feed} has no stored window that was sealed at ${at}`;
  return listing?.index_begin
    ? { error: { status: 410, error: "expired", message } }
    : { error: { status: 404, error: "not_sealed", message } };
}

/**
 * Sends the query `target`. If its `plan` has a window that was no longer its feed's newest when
 * the cut ended, no single `at` precedes all windows equally, so an index per feed replaces it.
 */
export async function loadBaseline(
  target: string,
  options: RequestInit,
): Promise<ApiResult<QueryAnswer>> {
  const { plan, ...parameters } = Object.fromEntries(new URLSearchParams(target.split("?")[1]));
  const sendQuery = (changes: Parameters = {}) =>
    callApi<QueryAnswer>(`query?${encodeParameters({ ...parameters, ...changes })}`, options);
  if (!plan) return sendQuery();
  const { endTime, shifts } = JSON.parse(plan) as BaselinePlan;
  const { level = "", feeds = "" } = parameters;

  const newest = await listNewestWindows({ level, feeds, to: endTime }, options);
  if ("error" in newest) return newest;
  const isSimultaneous = shifts.every(({ feed, index }) => {
    const listing = newest.answer.feeds.find((entry) => entry.feed === feed);
    return listing && listing.index_begin <= index && (listing.windows[0]?.index ?? 0) <= index;
  });
  if (isSimultaneous) return sendQuery();

  const results = await Promise.all(shifts.map((shift) => findEarlierIndex(level, shift, options)));
  const indexes = results.flatMap((result) => ("answer" in result ? [result.answer] : []));
  return (
    results.find((result) => "error" in result) ?? sendQuery({ at: "", index: indexes.join() })
  );
}
