import type { ReactNode } from "react";
import type { ApiError } from "../api";
import { formatTime } from "../format";
import { type ResourceState, isRetried } from "../resource";

const ERROR_TITLES: Record<string, string> = {
  expired: "These windows have expired.",
  overloaded: "The cluster is overloaded.",
  unavailable: "The cluster cannot answer completely.",
  unreachable: "This node does not respond. Any other node also serves the console.",
  unauthenticated: "Sign in with a valid token.",
};

export function ErrorNotice({ error, isRetrying }: { error: ApiError; isRetrying?: boolean }) {
  return (
    <p className="notice" role="alert">
      <strong>
        {ERROR_TITLES[error.error] ?? "The request was refused."}
        {isRetrying && " Retrying."}
      </strong>
      <code>
        {error.status || ""} {error.error}: {error.message}
      </code>
    </p>
  );
}

/** Renders the answer of `resource`, and marks it if it is no longer current. */
export function ResourceView<T>({
  resource,
  notSealed = <p className="placeholder">No sealed window</p>,
  children,
}: {
  resource: ResourceState<T>;
  /** Shown while the selected windows do not exist, which is no failure. */
  notSealed?: ReactNode;
  children: (answer: T) => ReactNode;
}) {
  const { answer, answerTimeMs, error, isLate, isOutdated } = resource;
  if (error?.error === "not_sealed") return notSealed;
  const isStale = answer !== undefined && (error !== undefined || isLate || isOutdated);
  return (
    <>
      {error && <ErrorNotice error={error} isRetrying={isRetried(error)} />}
      {!error && answer === undefined && (
        <p className="placeholder" aria-busy>
          Loading…
        </p>
      )}
      {!error && answer === undefined && isLate && (
        <p className="notice" role="status">
          {isOutdated ? ERROR_TITLES.unreachable : "No response has arrived yet. Still waiting."}
        </p>
      )}
      {isStale && (
        <p className="notice" role="status">
          Not current: this answer arrived at {formatTime(answerTimeMs)} UTC.
        </p>
      )}
      {answer !== undefined && (
        <div className={isStale ? "stack stale" : "stack"}>{children(answer)}</div>
      )}
    </>
  );
}
