import type { ReactNode } from "react";
import type { FeedStatus } from "../answers";
import { describeFeeds, selectFeeds, useFeeds } from "../feeds";
import { formatInteger } from "../format";
import { MIN_LEVEL, UNPIN, type View, changeView, getCutParameters, useView } from "../view";

function renderAdvice(text: string, action?: string, changes: Partial<View> = {}): ReactNode {
  return (
    <>
      <p>{text}</p>
      {action && <button onClick={() => changeView({ ...UNPIN, ...changes })}>{action}</button>}
    </>
  );
}

function explainAbsence(view: View, allFeeds: FeedStatus[]): ReactNode {
  const { feeds: feedList = "", index, at } = getCutParameters(view);
  const feeds = selectFeeds(allFeeds, feedList);
  const windowSize = 2 ** Number(view.level);
  const maxPacketCount = Math.max(...feeds.map((feed) => feed.valid_packets ?? Infinity));
  const shortFeeds = feeds.filter((feed) => (feed.valid_packets ?? Infinity) < windowSize);

  if (maxPacketCount === 0)
    return renderAdvice("No packets yet. Send some with trafmat collect or trafmat simulate.");
  if (feeds.length > 0 && shortFeeds.length === feeds.length) {
    const text = `No selected feed has the ${formatInteger(windowSize)} packets of a level-${view.level} window yet.`;
    const level = Math.floor(Math.log2(maxPacketCount));
    return level >= MIN_LEVEL
      ? renderAdvice(text, `Select level ${level}`, { level: `${level}`, index: "", at: "" })
      : renderAdvice(text, "Show the open windows", { index: "open", at: "" });
  }
  if (at) return renderAdvice(`No level-${view.level} window had been sealed at that time.`);
  if (!index) return renderAdvice(`No level-${view.level} window has been sealed yet.`);
  const laggards =
    shortFeeds.length > 0
      ? describeFeeds(
          allFeeds,
          shortFeeds.map(({ feed }) => feed),
        )
      : "a selected feed";
  return renderAdvice(
    `This window is not sealed yet in ${laggards}.`,
    "Show each feed's newest window",
    { index: "" },
  );
}

/** Explains why the selected windows do not exist, and offers a selection that does. */
export function NotSealedNotice() {
  return (
    <section className="panel empty-state" role="status">
      {explainAbsence(useView(), useFeeds())}
    </section>
  );
}
